package org.bilbrook.tools.command;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.bilbrook.tools.release.LastHopBenchmark;
import org.bilbrook.tools.release.ReleaseLoad;
import org.bilbrook.tools.release.TreeBenchmark;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Compares designs of the release path, alternately, in one process. */
@Command(
    name = "bench-release",
    description = "Measure the release path alone, and the designs that it was compared with.",
    showDefaultValues = true)
final class BenchReleaseCommand implements Callable<Integer> {
  @Option(
      names = "--tree",
      split = ",",
      paramLabel = "VARIANT",
      description = "Whole relay trees: ${COMPLETION-CANDIDATES}.")
  private List<TreeBenchmark.Variant> treeVariants = new ArrayList<>();

  @Option(
      names = "--last-hop",
      split = ",",
      paramLabel = "VARIANT",
      description = "Only the sends at the release time: ${COMPLETION-CANDIDATES}.")
  private List<LastHopBenchmark.Variant> lastHopVariants = new ArrayList<>();

  @Option(names = "--participants", paramLabel = "N")
  private int participantCount = 32;

  @Option(names = "--workers", paramLabel = "N", description = "Sending and receiving threads.")
  private int workerCount = 4;

  @Option(names = "--batch-bytes", paramLabel = "N")
  private int batchLength = 44_000;

  @Option(names = "--interval-us", paramLabel = "N", description = "Shortest batch interval.")
  private long intervalUs = 500;

  @Option(names = "--warmup-s", paramLabel = "SECONDS")
  private double warmupS = 2;

  @Option(names = "--duration-s", paramLabel = "SECONDS")
  private double durationS = 3;

  @Option(names = "--repeats", paramLabel = "N")
  private int repeatCount = 3;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (treeVariants.isEmpty() && lastHopVariants.isEmpty()) {
      treeVariants.add(TreeBenchmark.Variant.DEFAULT);
    }
    var load =
        new ReleaseLoad(
            participantCount,
            workerCount,
            batchLength,
            intervalUs * 1000,
            (long) (warmupS * 1e9),
            (long) (durationS * 1e9));
    for (int i = 0; i < repeatCount; i++) {
      for (TreeBenchmark.Variant variant : treeVariants) {
        System.out.println(variant + ": " + TreeBenchmark.runBenchmark(load, variant));
      }
      for (LastHopBenchmark.Variant variant : lastHopVariants) {
        System.out.println(variant + ": " + LastHopBenchmark.runBenchmark(load, variant));
      }
    }
    return 0;
  }
}
