package org.bilbrook.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Set;
import java.util.stream.IntStream;
import org.bilbrook.audit.LoggedOutcome;
import org.bilbrook.protocol.RefusalReason;
import org.bilbrook.server.node.admin.Firm;
import org.bilbrook.server.node.admin.FirmRegistry;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RefusalExplanationTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          1 | 1000 | The firm exceeded its limit of 1000 orders a second.
          1 | 0 | The firm exceeded its rate limit.
          4 | 1000 | The gateway exceeded its 1/4 share of the firm's limit of 1000 orders a second.
          4 | 0 | The gateway exceeded its share of the firm's rate limit.
          """)
  void namesGatewayShareOfRateLimit(int gatewayCount, long rateLimit, String expected) {
    var firm =
        new Firm(
            0,
            "acme",
            FirmRegistry.hashToken("token"),
            Set.of(),
            IntStream.range(0, gatewayCount).boxed().toList());

    assertEquals(
        expected,
        OrdersCommand.explainRefusal(
            new LoggedOutcome.Refusal(
                0,
                firm,
                0,
                1,
                RefusalReason.RATE_LIMITED,
                rateLimit,
                rateLimit == 0 ? 0 : gatewayCount)));
  }
}
