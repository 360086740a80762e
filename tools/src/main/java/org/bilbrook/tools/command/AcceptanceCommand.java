package org.bilbrook.tools.command;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import org.bilbrook.checker.report.Report;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.tools.acceptance.LocalFaultRun;
import org.bilbrook.tools.acceptance.Manifest;
import org.bilbrook.tools.acceptance.RecordOptions;
import org.bilbrook.tools.acceptance.Recorder;
import org.bilbrook.tools.scenario.FaultKind;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code bilbrook acceptance}. */
@Command(
    name = "acceptance",
    description = "Check every promise from outside, through the public clients.",
    footer =
        "%nExit status: 0, no promise broken; 1, a promise broken, or a node or client that"
            + " failed by itself; 2, bad input or a void run.")
final class AcceptanceCommand {
  @Spec private @Nullable CommandSpec spec;

  /** The options that {@code record} and {@code run} share. */
  static final class LoadOptions {
    @Parameters(paramLabel = "DIRECTORY", description = "A new directory for the record.")
    private @Nullable Path outputDirectory;

    @Option(
        names = "--seed",
        paramLabel = "N",
        description = "Seed of load, clocks and faults (default: random).")
    private long seed = ThreadLocalRandom.current().nextLong(1_000_000_000);

    @Option(names = "--rate", paramLabel = "N", description = "Orders a second (default: 20000).")
    private int ordersPerSecond = 20_000;

    @Option(
        names = "--seconds",
        paramLabel = "N",
        description = "Duration of the load (default: 60).")
    private int durationSeconds = 60;

    @Option(
        names = "--gateway-threads",
        paramLabel = "N",
        description = "Threads that drive the gateways (default: 1).")
    private int gatewayThreadCount = 1;

    @Option(
        names = "--common-offset-us",
        paramLabel = "N",
        description = "Lead of the gateways' time source over this host's clock (default: 0).")
    private long commonOffsetUs;

    @Option(
        names = "--faults",
        paramLabel = "KIND",
        split = ",",
        description =
            "Faults to inject, of ${COMPLETION-CANDIDATES} "
                + "(default: all but FULL_DISK and those from SLOW_CPU to SLOW_DISK)."
                + " record injects only CLIENT, CLOCK, TAMPERING and, with --config, REVOCATION.")
    private @Nullable Set<FaultKind> faultKinds;

    RecordOptions createOptions(long spreadTargetUs, boolean isOneAtATime) {
      return new RecordOptions(
          Objects.requireNonNull(outputDirectory),
          seed,
          ordersPerSecond,
          Duration.ofSeconds(durationSeconds),
          gatewayThreadCount,
          Duration.ofNanos(1000 * spreadTargetUs),
          Duration.ofNanos(1000 * commonOffsetUs),
          Objects.requireNonNullElse(faultKinds, FaultKind.listDefaults(isOneAtATime)));
    }
  }

  private static final String DEFAULT_SPREAD_TARGET_US = "2000";

  @Command(
      name = "record",
      description = "Drive a running cluster, and record what its clients send and receive.")
  int recordCluster(
      @Mixin LoadOptions load,
      @Option(
              names = "--credentials",
              paramLabel = "DIRECTORY",
              required = true,
              description = "Holds gateway*, participant* and publisher.credentials of new firms.")
          Path credentialsDirectory,
      @Option(
              names = "--spread-target-us",
              paramLabel = "N",
              defaultValue = DEFAULT_SPREAD_TARGET_US,
              description =
                  "The cluster's spread_target, without --config (default: ${DEFAULT-VALUE}).")
          long spreadTargetUs,
      @Option(
              names = "--config",
              paramLabel = "FILE",
              description =
                  "The cluster file, with which the firm of revoked.credentials is revoked.")
          @Nullable Path clusterFile)
      throws IOException, InterruptedException, ExecutionException {
    new Recorder(
            load.createOptions(spreadTargetUs, false),
            credentialsDirectory,
            clusterFile == null ? null : ClusterConfig.load(clusterFile),
            getOutput())
        .recordRun();
    return 0;
  }

  @Command(name = "check", description = "Check a record against every promise.")
  int checkRecord(@Parameters(paramLabel = "DIRECTORY", description = "The record.") Path directory)
      throws IOException, InterruptedException {
    Manifest manifest = Manifest.readManifest(directory);
    Report report = manifest.checkRecord(directory);
    PrintWriter output = getOutput();
    output.println("Seed         " + manifest.seed());
    output.println("Faults       " + manifest.faultCounts());
    output.println(
        "Checked      the release times of "
            + report.details().checkedReleaseCount()
            + " batches, and "
            + report.details().probeKeyCount()
            + " keys of sessions that asked early");
    output.print(report.formatSummary());
    output.flush();
    return report.computeExitStatus(true);
  }

  @Command(
      name = "run",
      description =
          "Start a cluster on this host, record it under random faults, and check the record.")
  int runLocalCluster(
      @Mixin LoadOptions load,
      @Option(
              names = "--replicas",
              paramLabel = "N",
              defaultValue = "3",
              description = "3 (default) or 5.")
          int replicaCount,
      @Option(
              names = "--gateways",
              paramLabel = "N",
              defaultValue = "40",
              description = "Number of gateways (default: 40).")
          int gatewayCount,
      @Option(
              names = "--participants",
              paramLabel = "N",
              defaultValue = "5",
              description = "Number of participants (default: 5).")
          int participantCount,
      @Option(
              names = "--workers",
              paramLabel = "N",
              defaultValue = "1",
              description = "Threads of each ingress and relay (default: 1).")
          int workerCount,
      @Option(
              names = "--one-at-a-time",
              description =
                  "Fail one node at a time, each after recovery, and count the refusals of each"
                      + " fault (default faults: KILL, TERMINATE, PAUSE).")
          boolean isOneAtATime,
      @Option(names = "--record-only", description = "Do not check the record.")
          boolean isRecordOnly)
      throws IOException, InterruptedException, ExecutionException {
    RecordOptions options =
        load.createOptions(Long.parseLong(DEFAULT_SPREAD_TARGET_US), isOneAtATime);
    new LocalFaultRun(replicaCount, gatewayCount, participantCount, workerCount, isOneAtATime)
        .recordRun(options, getOutput());
    return isRecordOnly ? 0 : checkRecord(options.outputDirectory());
  }

  private PrintWriter getOutput() {
    return Objects.requireNonNull(spec).commandLine().getOut();
  }
}
