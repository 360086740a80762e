package org.bilbrook.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;

/** The exit status and the combined output of a command that ran in this process. */
public record CommandResult(int exitStatus, String output) {
  /** Surefire exhausts the heap if an assertion's message is a whole CSV export. */
  private static final int MAX_MESSAGE_LENGTH = 16_384;

  static CommandResult runCommand(Object... arguments) {
    return runWithSubcommands(List.of(), arguments);
  }

  public static CommandResult runWithSubcommands(
      List<Class<?>> extraSubcommands, Object... arguments) {
    PrintStream originalOut = System.out;
    PrintStream originalErr = System.err;
    var output = new ByteArrayOutputStream();
    try (var stream = new PrintStream(output, true, StandardCharsets.UTF_8)) {
      System.setOut(stream);
      System.setErr(stream);
      int exitStatus =
          BilbrookCommand.executeCommand(
              extraSubcommands,
              Arrays.stream(arguments).map(String::valueOf).toArray(String[]::new));
      return new CommandResult(exitStatus, output.toString(StandardCharsets.UTF_8));
    } finally {
      System.setOut(originalOut);
      System.setErr(originalErr);
    }
  }

  /** Runs a command that must exit with 0, and returns its output. */
  static String runSuccessfully(Object... arguments) {
    CommandResult result = runCommand(arguments);
    String output = result.output();
    assertEquals(
        0,
        result.exitStatus(),
        () -> output.substring(Math.max(0, output.length() - MAX_MESSAGE_LENGTH)));
    return output;
  }
}
