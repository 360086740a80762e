package org.bilbrook.cli;

import java.nio.file.Path;
import java.util.stream.Stream;

/** Builds child JVMs with the test's class path. */
final class JavaProcess {
  private JavaProcess() {}

  /** Returns a builder whose standard error is merged into its standard output. */
  static ProcessBuilder createBuilder(String... arguments) {
    Stream<String> java =
        Stream.of(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED",
            "--enable-native-access=ALL-UNNAMED",
            "-cp",
            System.getProperty("java.class.path"));
    return new ProcessBuilder(Stream.concat(java, Stream.of(arguments)).toList())
        .redirectErrorStream(true);
  }
}
