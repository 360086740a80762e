package org.bilbrook.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import org.bilbrook.server.config.ConfigException;
import org.bilbrook.server.log.CorruptLogException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;

/** The root of the command line. */
@Command(
    name = "bilbrook",
    description = "Fair sequencing and simultaneous release for an exchange.",
    version = "bilbrook 0.1.0",
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    subcommands = {
      DemoCommand.class,
      BenchCommand.class,
      BenchCoordinatorCommand.class,
      BenchLoadCommand.class,
      CompareCommand.class,
      ExplainCommand.class,
      SimulateCommand.class,
      SubmitCommand.class,
      VerifyCommand.class,
      TailCommand.class,
      BenchReleaseCommand.class,
      DeliveriesCommand.class,
      ExampleEngineCommand.class,
      LocalCommand.class,
      InitCommand.class,
      NodeCommand.class,
      StatusCommand.class,
      FirmCommand.class,
      LogCommand.class,
      CertificateCommand.class,
      CommandLine.HelpCommand.class,
    })
public final class BilbrookCommand {
  /** Exit status for bad input or an unusable environment; 1 is reserved for a failed check. */
  static final int ERROR_EXIT_STATUS = 2;

  private BilbrookCommand() {}

  public static void main(String[] arguments) {
    System.exit(createCommandLine().execute(arguments));
  }

  static CommandLine createCommandLine() {
    return new CommandLine(new BilbrookCommand())
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExecutionExceptionHandler(BilbrookCommand::reportException);
  }

  /** Prints one line for an operating error, and a stack trace for a defect. */
  private static int reportException(Exception exception, CommandLine command, ParseResult result) {
    Throwable cause = exception instanceof UncheckedIOException ? exception.getCause() : exception;
    String message =
        switch (cause) {
          case NoSuchFileException e -> e.getFile() + ": no such file or directory";
          case AccessDeniedException e -> e.getFile() + ": permission denied";
          case FileAlreadyExistsException e -> e.getFile() + ": already exists";
          case IOException _,
              ConfigException _,
              CorruptLogException _,
              IllegalArgumentException _ ->
              exception.getMessage();
          case null, default -> null;
        };
    if (message == null) {
      exception.printStackTrace(command.getErr());
    } else {
      command.getErr().println("bilbrook: " + message);
    }
    command.getErr().flush();
    return ERROR_EXIT_STATUS;
  }
}
