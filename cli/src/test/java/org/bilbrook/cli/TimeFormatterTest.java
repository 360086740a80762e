package org.bilbrook.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.junit.jupiter.api.Test;

class TimeFormatterTest {
  @Test
  void formatsTimesInAnyOrderWithNineDecimals() {
    var formatter = new TimeFormatter();
    for (String expected :
        List.of(
            "2027-01-08T23:59:59.999999999Z",
            "2027-01-09T00:00:00.000000000Z",
            "2027-01-09T00:00:00.000000050Z",
            "2027-01-08T23:59:59.100000000Z",
            "1969-12-31T23:59:59.999999999Z")) {
      long epochNs = ChronoUnit.NANOS.between(Instant.EPOCH, Instant.parse(expected));
      assertEquals(expected, formatter.appendTime(new StringBuilder(), epochNs).toString());
    }
  }
}
