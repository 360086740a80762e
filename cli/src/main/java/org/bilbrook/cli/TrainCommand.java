package org.bilbrook.cli;

import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.Callable;
import org.bilbrook.bench.run.TrainingRun;
import picocli.CommandLine.Command;

/** Runs the training load. The launcher adds the JVM options that write the cache. */
@Command(
    name = "train",
    description = "Write the JVM cache with which nodes start faster and take load at once.")
final class TrainCommand implements Callable<Integer> {
  @Override
  public Integer call() throws Exception {
    TrainingRun.runTraining(new PrintWriter(System.out, true, StandardCharsets.UTF_8));
    return 0;
  }
}
