package org.bilbrook.audit;

import static org.bilbrook.audit.TestHistory.getFirstSequence;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.bilbrook.audit.Explanation.Rule;
import org.bilbrook.protocol.BatchView;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OrderExplainerTest {
  private final TestHistory history = new TestHistory();
  private Path file;

  @BeforeEach
  void writeRecording(@TempDir Path directory) throws IOException {
    file = history.writeRecording(directory.resolve("feed"), IntStream.rangeClosed(3, 40));
  }

  @Test
  void readsBothRecordsInSequenceOrderWithTheirOwnModels() throws IOException {
    Explanation explanation =
        OrderExplainer.explainPair(file, getFirstSequence(40) + 5, getFirstSequence(3));

    BatchView last = history.getBatch(40);
    assertEquals(Rule.DISJOINT_BOUNDS, explanation.rule());
    assertEquals(1, explanation.first().modelVersion());
    assertEquals(31, explanation.second().modelVersion());
    assertEquals(last.getGatewayId(5), explanation.second().gatewayId());
    assertEquals(last.getCorrectedTimeNs(5), explanation.second().correctedTimeNs());
  }

  @Test
  void namesARuleThatAgreesWithTheProbability() throws IOException {
    Set<Rule> rules = EnumSet.noneOf(Rule.class);
    for (long first = getFirstSequence(3); first < getFirstSequence(9); first++) {
      for (int distance : new int[] {1, 3}) {
        Explanation explanation = OrderExplainer.explainPair(file, first, first + distance);
        rules.add(explanation.rule());
        double probability = explanation.probabilityFirst().orElse(0.5);
        boolean isOverridden =
            explanation.rule() == Rule.CYCLE || explanation.rule() == Rule.BOUNDARY;
        assertEquals(isOverridden, probability < 0.49999, explanation.toString());
        assertTrue(1 - probability <= explanation.threshold() + 1e-5);
        if (explanation.rule() == Rule.CYCLE) {
          assertCycle(explanation);
        }
      }
    }

    assertEquals(EnumSet.complementOf(EnumSet.of(Rule.DISJOINT_BOUNDS)), rules);
  }

  @Test
  void namesTheRetainedRangeForASequenceNumberOutsideIt() {
    for (long sequence : new long[] {1, getFirstSequence(41)}) {
      var exception =
          assertThrows(
              IllegalArgumentException.class,
              () -> OrderExplainer.explainPair(file, sequence, 200));

      assertTrue(
          exception.getMessage().endsWith("holds sequence numbers 123 to 2440"),
          exception.getMessage());
    }
  }

  private void assertCycle(Explanation explanation) throws IOException {
    List<Long> cycle = explanation.cycle();
    assertTrue(cycle.size() >= 3);
    assertEquals(explanation.first().sequence(), cycle.getFirst());
    assertEquals(explanation.second().sequence(), cycle.getLast());
    for (int i = 1; i < cycle.size(); i++) {
      Explanation edge = OrderExplainer.explainPair(file, cycle.get(i - 1), cycle.get(i));
      assertTrue(edge.probabilityFirst().orElse(1) >= 0.49999);
    }
  }
}
