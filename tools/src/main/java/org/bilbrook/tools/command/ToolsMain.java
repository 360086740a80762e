package org.bilbrook.tools.command;

import java.util.List;
import org.bilbrook.cli.BilbrookCommand;
import org.bilbrook.cli.ClassPreloader;

/** The command line with the measuring commands, which are not on a node's class path. */
public final class ToolsMain {
  static final List<Class<?>> SUBCOMMANDS =
      List.of(
          DemoCommand.class,
          BenchCommand.class,
          BenchDeployCommand.class,
          BenchHostCommand.class,
          BenchCoordinatorCommand.class,
          BenchLoadCommand.class,
          CompareCommand.class,
          SimulateCommand.class,
          SweepCommand.class,
          AcceptanceCommand.class);

  private ToolsMain() {}

  public static void main(String[] arguments) {
    ClassPreloader.startPreloading(arguments);
    System.exit(BilbrookCommand.executeCommand(SUBCOMMANDS, arguments));
  }
}
