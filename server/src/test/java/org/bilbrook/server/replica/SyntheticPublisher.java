package org.bilbrook.server.replica;

import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.protocol.FragmentWriter;
import org.bilbrook.protocol.OrderRecord;
import org.bilbrook.protocol.ResultBody;
import org.bilbrook.protocol.ResultLabel;
import org.bilbrook.server.node.admin.Firm;
import org.bilbrook.server.node.admin.FirmRegistry;
import org.bilbrook.server.node.admin.FirmRole;
import org.bilbrook.server.node.admin.RegistryCodec;

/**
 * The results of a {@link LeaderBenchmark}, set by the system properties {@code resultsPerSecond},
 * {@code topicCount} and {@code privatePercent}. Topics and recipients are drawn uniformly.
 */
final class SyntheticPublisher {
  static final int RESULTS_PER_SECOND = Integer.getInteger("resultsPerSecond", 0);

  private static final int TOPIC_COUNT = Integer.getInteger("topicCount", 96);
  private static final int PRIVATE_PERCENT = Integer.getInteger("privatePercent", 50);
  private static final int FIRM_COUNT = 600;
  private static final int PAYLOAD_LENGTH = 40;

  private final SplittableRandom random = new SplittableRandom(1);
  private final UnsafeBuffer payload = new UnsafeBuffer(new byte[PAYLOAD_LENGTH]);
  private final UnsafeBuffer body = new UnsafeBuffer(new byte[ResultBody.MAX_LENGTH]);
  private final UnsafeBuffer records = new UnsafeBuffer(new byte[1 << 19]);
  private final List<ResultLabel> topics =
      IntStream.range(0, TOPIC_COUNT)
          .mapToObj(id -> ResultLabel.forTopic("DE-LU-INTRADAY-Q15-20270110-%08d".formatted(id)))
          .toList();
  private final List<ResultLabel> recipients =
      IntStream.range(0, FIRM_COUNT).mapToObj(id -> ResultLabel.forRecipient("firm" + id)).toList();
  private final int gatewayId;
  private long nextSequence = 1;

  SyntheticPublisher(int gatewayId) {
    this.gatewayId = gatewayId;
  }

  /** Returns the registry's document with the recipients. */
  static byte[] encodeFirms() {
    String tokenHash = FirmRegistry.hashToken("secret");
    return RegistryCodec.encodeFirms(
        IntStream.range(0, FIRM_COUNT)
            .mapToObj(
                id -> new Firm(id, "firm" + id, tokenHash, Set.of(FirmRole.GATEWAY), List.of(id)))
            .toList());
  }

  int getGatewayId() {
    return gatewayId;
  }

  /** Appends the results of one slot. */
  void writeRun(FragmentWriter writer, long sessionId) {
    int count = (int) (1e-9 * RESULTS_PER_SECOND * SyntheticSource.SLOT_NS);
    int length = 0;
    for (int index = 0; index < count; index++) {
      List<ResultLabel> labels = random.nextInt(100) < PRIVATE_PERCENT ? recipients : topics;
      ResultLabel label = labels.get(random.nextInt(labels.size()));
      int bodyLength = label.writeBody(body, payload, 0, PAYLOAD_LENGTH);
      length += OrderRecord.writeRecord(records, length, 0, label.getFlags(), body, 0, bodyLength);
    }
    writer
        .startRun(gatewayId, sessionId, nextSequence, nextSequence - 1)
        .addResults(count, records, 0, length);
    nextSequence += count;
  }
}
