package org.bilbrook.cli;

import java.util.concurrent.TimeUnit;
import org.bilbrook.server.node.admin.Firm;
import org.bilbrook.server.node.admin.FirmLimits;
import org.bilbrook.server.node.config.Units;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The text form of {@link FirmLimits}, as options or as cells of a table. */
final class FirmLimitOptions {
  private static final String NO_LIMIT = "none";
  private static final String MEASURED = "measured";
  private static final long MAX_DELAY_NS = TimeUnit.SECONDS.toNanos(1);

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Orders a second over all its gateways, or 'none'.")
  private @Nullable String rate;

  @Option(
      names = "--pinned-delay",
      paramLabel = "DURATION",
      description = "One-way delay for path compensation, such as 150us, or 'measured'.")
  private @Nullable String pinnedDelay;

  @Option(
      names = "--max-uplink-delay",
      paramLabel = "DURATION",
      description = "Largest one-way delay from its gateways that is credited, or 'none'.")
  private @Nullable String maxUplinkDelay;

  @Option(
      names = "--cancel-on-disconnect",
      paramLabel = "yes|no",
      description = "Whether the feed reports the end of each session, from its next logon on.")
  private @Nullable String cancelOnDisconnect;

  FirmLimitOptions() {}

  FirmLimitOptions(
      @Nullable String rate,
      @Nullable String pinnedDelay,
      @Nullable String maxUplinkDelay,
      @Nullable String cancelOnDisconnect) {
    this.cancelOnDisconnect = cancelOnDisconnect;
    this.rate = rate;
    this.pinnedDelay = pinnedDelay;
    this.maxUplinkDelay = maxUplinkDelay;
  }

  boolean isEmpty() {
    return rate == null
        && pinnedDelay == null
        && maxUplinkDelay == null
        && cancelOnDisconnect == null;
  }

  /** Returns {@code limits} with the given values replaced. */
  FirmLimits applyOptions(FirmLimits limits) {
    return new FirmLimits(
        rate == null ? limits.maxOrdersPerSecond() : parseRate(rate),
        pinnedDelay == null
            ? limits.pinnedDelayNs()
            : parseDelayNs(pinnedDelay, MEASURED, Firm.MEASURED_DELAY),
        maxUplinkDelay == null
            ? limits.maxUplinkDelayNs()
            : parseDelayNs(maxUplinkDelay, NO_LIMIT, Firm.NO_UPLINK_LIMIT),
        cancelOnDisconnect == null ? limits.cancelsOnDisconnect() : parseFlag(cancelOnDisconnect));
  }

  static String formatRate(FirmLimits limits) {
    long rate = limits.maxOrdersPerSecond();
    return rate == Firm.NO_RATE_LIMIT ? NO_LIMIT : Long.toString(rate);
  }

  static String formatPinnedDelay(FirmLimits limits) {
    long delayNs = limits.pinnedDelayNs();
    return delayNs == Firm.MEASURED_DELAY ? MEASURED : Units.formatDuration(delayNs);
  }

  static String formatMaxUplinkDelay(FirmLimits limits) {
    long delayNs = limits.maxUplinkDelayNs();
    return delayNs == Firm.NO_UPLINK_LIMIT ? NO_LIMIT : Units.formatDuration(delayNs);
  }

  static String formatCancelOnDisconnect(FirmLimits limits) {
    return limits.cancelsOnDisconnect() ? "yes" : "no";
  }

  private static boolean parseFlag(String text) {
    if (!text.matches("(?i)yes|true|no|false")) {
      throw new IllegalArgumentException(
          "cancel on disconnect must be yes or no, but is \"" + text + "\"");
    }
    return text.matches("(?i)yes|true");
  }

  private static long parseRate(String text) {
    if (text.equalsIgnoreCase(NO_LIMIT)) {
      return Firm.NO_RATE_LIMIT;
    }
    if (!text.matches("0*[1-9][0-9]{0,11}")) {
      throw new IllegalArgumentException(
          "the rate must be a positive integer without separators, but is \""
              + text
              + "\"; 'none' removes the limit, and 'firm suspend' stops a firm's orders");
    }
    return Long.parseLong(text);
  }

  private static long parseDelayNs(String text, String keyword, long keywordValue) {
    long delayNs = text.equalsIgnoreCase(keyword) ? keywordValue : Units.parseDurationNs(text);
    if (delayNs > MAX_DELAY_NS) {
      throw new IllegalArgumentException(
          "a delay must be at most " + Units.formatDuration(MAX_DELAY_NS) + ", but is " + text);
    }
    return delayNs;
  }
}
