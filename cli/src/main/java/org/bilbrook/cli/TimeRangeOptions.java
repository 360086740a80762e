package org.bilbrook.cli;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** The options that select a range of UTC time; by default, all time. */
final class TimeRangeOptions {
  @Option(
      names = "--at",
      paramLabel = "TIME",
      converter = TimeConverter.class,
      description =
          "Only the second that starts at this time, such as 2027-01-08T14:03:07. A time without an"
              + " offset is UTC.")
  private @Nullable Long atNs;

  @Option(
      names = "--from",
      paramLabel = "TIME",
      converter = TimeConverter.class,
      description = "Only from this time on.")
  private long fromNs = Long.MIN_VALUE;

  @Option(
      names = "--to",
      paramLabel = "TIME",
      converter = TimeConverter.class,
      description = "Only before this time.")
  private long toNs = Long.MAX_VALUE;

  static String formatTime(long epochNs) {
    return Instant.EPOCH.plusNanos(epochNs).toString();
  }

  void checkRange() {
    if (atNs != null && (fromNs != Long.MIN_VALUE || toNs != Long.MAX_VALUE)) {
      throw new IllegalArgumentException("--at cannot be combined with --from or --to");
    }
    if (fromNs >= toNs) {
      throw new IllegalArgumentException(
          "--from %s is not before --to %s".formatted(formatTime(fromNs), formatTime(toNs)));
    }
  }

  long getFromNs() {
    return atNs == null ? fromNs : atNs;
  }

  long getToNs() {
    return atNs == null ? toNs : atNs + TimeUnit.SECONDS.toNanos(1);
  }

  /** Converts an ISO 8601 date and time to epoch nanoseconds. */
  static final class TimeConverter implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
      try {
        Instant time =
            DateTimeFormatter.ISO_DATE_TIME
                .withZone(ZoneOffset.UTC)
                .parse(text.strip().replace(' ', 'T'), Instant::from);
        return ChronoUnit.NANOS.between(Instant.EPOCH, time);
      } catch (DateTimeException | ArithmeticException e) {
        throw new TypeConversionException(
            "expected a date and time such as 2027-01-08T14:03:07, but got '" + text + "'");
      }
    }
  }
}
