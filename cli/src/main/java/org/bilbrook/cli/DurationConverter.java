package org.bilbrook.cli;

import java.time.Duration;
import org.bilbrook.server.node.config.Units;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses a duration with a unit, as in the cluster file. A plain number means seconds. */
final class DurationConverter implements ITypeConverter<Duration> {
  @Override
  public Duration convert(String text) {
    try {
      return Duration.ofNanos(Units.parseDurationNs(text.matches("[\\d.]+") ? text + "s" : text));
    } catch (IllegalArgumentException e) {
      throw new TypeConversionException(e.getMessage());
    }
  }
}
