package org.bilbrook.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.bilbrook.client.Credentials;
import org.bilbrook.client.clock.ClockSource;
import org.bilbrook.client.clock.DaemonClockSource;
import org.bilbrook.client.clock.SystemClockSource;
import org.bilbrook.client.gateway.GatewayClient;
import org.bilbrook.client.gateway.GatewayListener;
import org.bilbrook.client.gateway.GatewaySettings;
import org.bilbrook.client.gateway.GatewayState;
import org.bilbrook.core.clock.ClockStatus;
import org.bilbrook.core.clock.MarketFit;
import org.bilbrook.protocol.RefusalReason;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs a gateway that sends clock probes and no orders, until it is stopped. */
@Command(
    name = "reference",
    description = "Run a zone's reference gateway, which sends clock probes and no orders.")
final class ReferenceCommand implements Callable<Integer>, GatewayListener {
  /** The source of the clock's error bound. */
  static final class BoundOptions {
    @Option(names = "--chrony", description = "Report the bound of the local chronyd.")
    private boolean isChrony;

    @Option(names = "--clockbound", description = "Report the bound of the ClockBound daemon.")
    private boolean isClockBound;

    @Option(
        names = "--bound",
        paramLabel = "DURATION",
        converter = DurationConverter.class,
        description = "Report a fixed bound, which other means guarantee.")
    private Duration bound = Duration.ZERO;
  }

  private final CompletableFuture<String> endReason = new CompletableFuture<>();

  @Option(
      names = "--credentials",
      required = true,
      paramLabel = "FILE",
      description = "Credentials of a firm with the roles gateway and reference.")
  private Path credentialsFile = Path.of("");

  @Option(
      names = "--gateway",
      paramLabel = "ID",
      description = "Gateway identifier; default: the firm's first.")
  private @Nullable Integer gatewayId;

  @ArgGroup(multiplicity = "1")
  private BoundOptions options = new BoundOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (!options.isChrony && !options.isClockBound) {
      throw new IOException(runClient(SystemClockSource.createWithFixedBound(options.bound)));
    }
    try (DaemonClockSource source =
        options.isChrony ? DaemonClockSource.openChrony() : DaemonClockSource.openClockBound()) {
      throw new IOException(runClient(source));
    }
  }

  @Override
  public void onAcknowledged(long gatewaySequence, long sequence, long declaredBoundNs) {}

  @Override
  public void onRefused(long gatewaySequence, RefusalReason reason) {}

  /** With a trading firm's credentials, its unconfirmed outcomes must not be lost. */
  @Override
  public long getConfirmationLimit() {
    return 0;
  }

  @Override
  public void onClockStatus(ClockStatus status) {
    System.out.println("Clock " + status);
  }

  @Override
  public void onStateChanged(GatewayState state, String reason) {
    System.out.println(state + ": " + reason);
    if (state.isFinal()) {
      endReason.complete("the gateway is " + state + ": " + reason);
    }
  }

  /** Returns why the client has ended. */
  private String runClient(ClockSource source) throws IOException, InterruptedException {
    long boundNs = source.getBoundNs();
    if (boundNs <= 0 || boundNs > MarketFit.MAX_REFERENCE_BOUND_NS) {
      throw new IllegalArgumentException(
          "a reference's bound must be in [1, %d] ns, but is %d ns"
              .formatted(MarketFit.MAX_REFERENCE_BOUND_NS, boundNs));
    }
    Credentials credentials = Credentials.load(credentialsFile);
    GatewaySettings settings =
        gatewayId == null
            ? GatewaySettings.create(credentials)
            : GatewaySettings.create(credentials, gatewayId);
    try (var _ =
        GatewayClient.connect(
            settings.withClockSource(source).withWarmUpTime(Duration.ZERO), this)) {
      return endReason.join();
    }
  }
}
