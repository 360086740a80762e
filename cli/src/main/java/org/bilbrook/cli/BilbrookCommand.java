package org.bilbrook.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import org.bilbrook.log.CorruptLogException;
import org.bilbrook.protocol.StreamNames;
import org.bilbrook.server.node.config.ConfigException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.UnmatchedArgumentException;

/** The root of the command line. */
@Command(
    name = "bilbrook",
    description = "Fair sequencing and simultaneous release for an exchange.",
    version = "bilbrook 0.5.0",
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT)
public final class BilbrookCommand {
  /** Exit status for bad input or an unusable environment; 1 is reserved for a failed check. */
  public static final int ERROR_EXIT_STATUS = 2;

  static final String OUTPUT_ERROR_MESSAGE = "cannot write to the standard output";

  /** In the order of the help text: first steps, firms, operators and audits. */
  static final Class<?>[] SUBCOMMANDS = {
    LocalCommand.class,
    SubmitCommand.class,
    ReferenceCommand.class,
    TailCommand.class,
    ExampleEngineCommand.class,
    InitCommand.class,
    NodeCommand.class,
    StatusCommand.class,
    TradingCommand.Halt.class,
    TradingCommand.Resume.class,
    FirmCommand.class,
    MemberCommand.class,
    UpgradeCommand.class,
    LogCommand.class,
    CertificateCommand.class,
    OrdersCommand.class,
    ExplainCommand.class,
    VerifyCommand.class,
    DeliveriesCommand.class,
  };

  static {
    // These unused features of picocli load classes and open every jar, which delays each command.
    System.setProperty("picocli.converters.excludes", "java\\.(sql|time)\\..*");
    System.setProperty("picocli.disable.closures", "true");
  }

  private BilbrookCommand() {}

  public static void main(String[] arguments) {
    System.exit(executeCommand(arguments));
  }

  static int executeCommand(String... arguments) {
    return executeCommand(List.of(), arguments);
  }

  /** Runs a command of this module or one of {@code extraSubcommands}; returns the exit status. */
  public static int executeCommand(List<Class<?>> extraSubcommands, String... arguments) {
    List<Class<?>> subcommands = new ArrayList<>(List.of(SUBCOMMANDS));
    subcommands.addAll(extraSubcommands);
    subcommands.add(CommandLine.HelpCommand.class);
    CommandLine root = new CommandLine(new BilbrookCommand());
    selectSubcommands(subcommands, arguments).forEach(root::addSubcommand);
    int exitStatus =
        root.setCaseInsensitiveEnumValuesAllowed(true)
            .setExpandAtFiles(false)
            .setParameterExceptionHandler((exception, _) -> reportUsageError(exception))
            .setExecutionStrategy(BilbrookCommand::executeCheckedArguments)
            .setExecutionExceptionHandler(BilbrookCommand::reportException)
            .execute(arguments);
    if (System.out.checkError() && exitStatus != ERROR_EXIT_STATUS) {
      System.err.println("bilbrook: " + OUTPUT_ERROR_MESSAGE);
      return ERROR_EXIT_STATUS;
    }
    return exitStatus;
  }

  /** The JVM replaces each byte that the locale's charset cannot decode, and reports nothing. */
  private static int executeCheckedArguments(ParseResult result) {
    for (String argument : result.expandedArgs()) {
      if (argument.indexOf(StreamNames.REPLACEMENT_CHARACTER) >= 0) {
        throw new ParameterException(
            result.asCommandLineList().getLast(),
            "the argument '%.80s' is not valid text in the locale's charset, %s; pass UTF-8, and set LC_ALL=C.UTF-8"
                .formatted(argument, System.getProperty("sun.jnu.encoding")));
      }
    }
    return new CommandLine.RunLast().execute(result);
  }

  /** Returns only the named subcommand if there is one, because building each delays the start. */
  private static List<Class<?>> selectSubcommands(List<Class<?>> subcommands, String[] arguments) {
    for (Class<?> subcommand : subcommands) {
      Command command = subcommand.getAnnotation(Command.class);
      if (arguments.length > 0 && command.name().equals(arguments[0]) && !command.helpCommand()) {
        return List.of(subcommand);
      }
    }
    return subcommands;
  }

  /** Prints the usage text only if a subcommand is missing, since it would hide any other error. */
  private static int reportUsageError(ParameterException exception) {
    CommandLine command = exception.getCommandLine();
    PrintWriter errors = command.getErr();
    errors.println("bilbrook: " + exception.getMessage());
    if (!UnmatchedArgumentException.printSuggestions(exception, errors)
        && !command.getSubcommands().isEmpty()) {
      command.usage(errors);
    } else {
      errors.println("See '" + command.getCommandSpec().qualifiedName() + " --help'.");
    }
    errors.flush();
    return ERROR_EXIT_STATUS;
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
