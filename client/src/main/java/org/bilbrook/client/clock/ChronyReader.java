package org.bilbrook.client.clock;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Reads the bound from {@code chronyc tracking}, whose CSV output is chrony's stable interface. */
final class ChronyReader implements BoundReader {
  private static final int FIELD_COUNT = 14;
  private static final int REFERENCE_ID_INDEX = 0;
  private static final int REFERENCE_NAME_INDEX = 1;
  private static final int SYSTEM_OFFSET_INDEX = 4;
  private static final int RESIDUAL_FREQUENCY_INDEX = 8;
  private static final int SKEW_INDEX = 9;
  private static final int ROOT_DELAY_INDEX = 10;
  private static final int ROOT_DISPERSION_INDEX = 11;
  private static final int LEAP_STATUS_INDEX = 13;

  /** With the {@code local} directive, chronyd has no source but reports an error of zero. */
  private static final String LOCAL_REFERENCE_ID = "7F7F0101";

  /** The default of chrony's {@code maxclockerror}, which the report omits. */
  private static final double MAX_CLOCK_ERROR_PPM = 1;

  private static final long TIMEOUT_S = 5;
  private static final long VALIDITY_NS = TimeUnit.SECONDS.toNanos(10);

  private final List<String> command;

  /** {@code chronycCommand} is the program and any options that select the daemon. */
  ChronyReader(List<String> chronycCommand) {
    command = new ArrayList<>(chronycCommand);
    command.addAll(List.of("-n", "-c", "tracking"));
  }

  @Override
  public BoundReport readReport(long nowNs) throws IOException {
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    try {
      if (!process.waitFor(TIMEOUT_S, TimeUnit.SECONDS)) {
        throw new IOException(
            String.join(" ", command) + " did not exit within " + TIMEOUT_S + " s");
      }
      String output = new String(process.getInputStream().readAllBytes(), UTF_8).strip();
      if (process.exitValue() != 0) {
        throw new IOException(String.join(" ", command) + " failed: " + output);
      }
      return parseTracking(output, HardwareClocks.SYSTEM, nowNs);
    } catch (InterruptedException interrupt) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for chronyc");
    } finally {
      process.destroyForcibly();
    }
  }

  /**
   * The bound is |system offset| + root dispersion + root delay / 2, and grows as chronyd's does.
   */
  static BoundReport parseTracking(String line, HardwareClocks hardwareClocks, long nowNs)
      throws IOException {
    String[] fields = line.split(",", -1);
    if (fields.length < FIELD_COUNT) {
      throw new IOException(
          "chronyc tracking printed "
              + fields.length
              + " fields, expected "
              + FIELD_COUNT
              + ": "
              + line);
    }
    if (fields[LEAP_STATUS_INDEX].equals("Not synchronised")
        || fields[REFERENCE_ID_INDEX].equals(LOCAL_REFERENCE_ID)) {
      return BoundReport.UNSYNCHRONIZED;
    }
    // chronyd takes a reference clock for exact. Only an NTP source is named by an IP address.
    String referenceName = fields[REFERENCE_NAME_INDEX];
    boolean isNtpSource = referenceName.contains(".") || referenceName.contains(":");
    long referenceBoundNs = isNtpSource ? 0 : hardwareClocks.readMaxBoundNs();
    try {
      double boundS =
          parseMagnitude(fields[SYSTEM_OFFSET_INDEX])
              + parseMagnitude(fields[ROOT_DISPERSION_INDEX])
              + parseMagnitude(fields[ROOT_DELAY_INDEX]) / 2;
      double driftPpm =
          parseMagnitude(fields[SKEW_INDEX])
              + parseMagnitude(fields[RESIDUAL_FREQUENCY_INDEX])
              + MAX_CLOCK_ERROR_PPM;
      return referenceBoundNs == ClockSource.NO_BOUND
          ? BoundReport.UNSYNCHRONIZED
          : new BoundReport(
              Math.round(boundS * 1e9 + referenceBoundNs),
              driftPpm / 1e6,
              nowNs,
              nowNs + VALIDITY_NS);
    } catch (NumberFormatException cause) {
      throw new IOException(
          "chronyc tracking printed a field that is not a number: " + line, cause);
    }
  }

  private static double parseMagnitude(String field) {
    return Math.abs(Double.parseDouble(field));
  }
}
