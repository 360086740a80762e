package org.bilbrook.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.StringJoiner;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.bilbrook.local.JavaCommand;

/** A command of the command line in its own JVM, with its output in a file. */
public final class CommandProcess implements AutoCloseable {
  private static final long EXIT_TIMEOUT_MINUTES = 10;

  private final Process process;
  private final Path outputFile;

  CommandProcess(Path directory, Object... arguments) throws IOException {
    this(BilbrookCommand.class, directory, arguments);
  }

  /** The command's temporary files go to {@code directory}/tmp. */
  public CommandProcess(Class<?> mainClass, Path directory, Object... arguments)
      throws IOException {
    this(List.of(), mainClass, directory, arguments);
  }

  /** Classes in {@code classDirectories} replace those of this JVM's class path. */
  public CommandProcess(
      List<Path> classDirectories, Class<?> mainClass, Path directory, Object... arguments)
      throws IOException {
    outputFile = Files.createTempFile(directory, arguments[0] + "-", ".log");
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add("@../server/src/main/resources/jvm/common.options");
    if (JavaCommand.isHostShared()) {
      command.add("@../server/src/main/resources/jvm/shared-host.options");
    }
    command.add("-Djava.io.tmpdir=" + Files.createDirectories(directory.resolve("tmp")));
    var classPath = new StringJoiner(File.pathSeparator);
    classDirectories.forEach(path -> classPath.add(path.toString()));
    command.addAll(List.of("-cp", classPath.add(System.getProperty("java.class.path")).toString()));
    command.add(mainClass.getName());
    Arrays.stream(arguments).map(String::valueOf).forEach(command::add);
    process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(outputFile.toFile())
            .start();
  }

  public ProcessHandle getHandle() {
    return process.toHandle();
  }

  public String readOutput() {
    try {
      return Files.readString(outputFile);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public void assertExitStatus(int expectedStatus) throws InterruptedException {
    assertExitStatus(expectedStatus, this::readOutput);
  }

  public void assertExitStatus(int expectedStatus, Supplier<String> failureMessage)
      throws InterruptedException {
    awaitExit(failureMessage);
    assertEquals(expectedStatus, process.exitValue(), failureMessage);
  }

  public void awaitExit(Supplier<String> failureMessage) throws InterruptedException {
    assertTrue(process.waitFor(EXIT_TIMEOUT_MINUTES, TimeUnit.MINUTES), failureMessage);
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
