package org.bilbrook.core.clock;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A slow clock whose late tail of 80 us exceeds its report of 60 us, among ordinary clocks. */
class TailShiftTest {
  private static final double OFFSET_US = -30;
  private static final double REPORT_US = 60;

  /** The tail from the median is 86 us, and the limit adds a margin for the offset's noise. */
  private static final double MAX_EXCESS_US = 35;

  private final SimulatedMarket market = new SimulatedMarket(1, 1);
  private final List<SimulatedGateway> peers =
      IntStream.range(0, 20).mapToObj(index -> market.addGateway(0, 0, 60, 60)).toList();
  private final SimulatedGateway slowGateway = market.addGateway(0, OFFSET_US, REPORT_US, 60);

  /** The lead is at most the tail's excess less the margin of the tightest other report. */
  @ParameterizedTest
  @CsvSource({"13, 0", "25, 13", "45, 27"})
  void leadIsLimitedToWhatReportsRequire(double tightestReportUs, double minMarginUs) {
    peers.get(0).reportedBoundUs = timeS -> tightestReportUs;
    runMarket();

    double leadUs = slowGateway.estimator.getCorrectionNs() / 1e3 - OFFSET_US;
    assertTrue(leadUs <= MAX_EXCESS_US - minMarginUs, "leadUs " + leadUs);
    for (SimulatedGateway peer : peers) {
      // The peer's jitter is within 2.5 deviations for 99% of its orders.
      double peerLeadUs = peer.estimator.getCorrectionNs() / 1e3 + 2.5 * 3;
      double reportSumUs = REPORT_US + peer.reportedBoundUs.applyAsDouble(0);
      assertTrue(80 - leadUs + peerLeadUs <= reportSumUs, "leadUs " + leadUs);
    }
  }

  @Test
  void marketWithoutLongTailHasNoShift() {
    market.runFor(6);

    assertEquals(0, slowGateway.worker.getFit().getTailShiftNs());
  }

  @Test
  void encodedFitKeepsShift() {
    runMarket();
    MarketFit fit = slowGateway.worker.getFit();
    byte[] bytes = fit.encode();

    assertTrue(fit.getTailShiftNs() > 0);
    assertEquals(
        fit.getTailShiftNs(),
        MarketFit.decode(new UnsafeBuffer(bytes), 0, bytes.length).getTailShiftNs());
  }

  private void runMarket() {
    slowGateway.jitterShape = random -> Math.min(4, random.nextExponential() - 1);
    slowGateway.jitterUs = timeS -> 20;
    market.runFor(12);
  }
}
