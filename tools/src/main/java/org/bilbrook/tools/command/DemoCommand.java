package org.bilbrook.tools.command;

import java.io.PrintWriter;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.UnaryOperator;
import org.bilbrook.tools.run.DemoScenario;
import org.bilbrook.tools.run.LocalRun;
import org.bilbrook.tools.run.RunOptions;
import org.bilbrook.tools.scenario.Scenario;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** {@code bilbrook demo}. */
@Command(
    name = "demo",
    description = "Start a cluster, load it, kill its leader, and check every promise.")
final class DemoCommand implements Callable<Integer> {
  @Spec private @Nullable CommandSpec spec;
  @Mixin private final ReportOptions reportOptions = new ReportOptions();

  @Override
  public Integer call() throws Exception {
    PrintWriter output = Objects.requireNonNull(spec).commandLine().getOut();
    Scenario scenario = DemoScenario.createScenario(Runtime.getRuntime().availableProcessors());
    output.println(
        String.format(
            Locale.ROOT,
            "%d gateways with imperfect clocks send %,.0f orders/s to %d participants."
                + " The leader is killed part-way.",
            scenario.load().gatewayCount(),
            scenario.load().ordersPerSecond(),
            scenario.participants().count()));
    var options =
        new RunOptions(
            reportOptions.getSampleFile(), null, UnaryOperator.identity(), Map.of(), false, false);
    return reportOptions.runAndReport(new LocalRun(scenario, options, output)::run, output);
  }
}
