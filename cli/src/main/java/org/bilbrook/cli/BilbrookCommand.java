package org.bilbrook.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.List;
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
    scope = ScopeType.INHERIT)
public final class BilbrookCommand {
  /** Exit status for bad input or an unusable environment; 1 is reserved for a failed check. */
  static final int ERROR_EXIT_STATUS = 2;

  private static final Class<?>[] SUBCOMMANDS = {
    DemoCommand.class,
    BenchCommand.class,
    BenchCoordinatorCommand.class,
    BenchLoadCommand.class,
    AcceptanceCommand.class,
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
  };

  private BilbrookCommand() {}

  public static void main(String[] arguments) {
    System.exit(executeCommand(arguments));
  }

  static int executeCommand(String... arguments) {
    CommandLine root = new CommandLine(new BilbrookCommand());
    selectSubcommands(arguments).forEach(root::addSubcommand);
    return root.setCaseInsensitiveEnumValuesAllowed(true)
        .setExecutionExceptionHandler(BilbrookCommand::reportException)
        .execute(arguments);
  }

  /** Returns only the named subcommand if there is one, because building each delays the start. */
  private static List<Class<?>> selectSubcommands(String[] arguments) {
    for (Class<?> subcommand : SUBCOMMANDS) {
      Command command = subcommand.getAnnotation(Command.class);
      if (arguments.length > 0 && command.name().equals(arguments[0]) && !command.helpCommand()) {
        return List.of(subcommand);
      }
    }
    return List.of(SUBCOMMANDS);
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
