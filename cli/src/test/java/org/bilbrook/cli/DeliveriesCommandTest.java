package org.bilbrook.cli;

import static org.bilbrook.cli.CommandResult.runSuccessfully;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.protocol.sbe.delivery.MessageHeaderEncoder;
import org.bilbrook.protocol.sbe.delivery.ReplayEntryEncoder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeliveriesCommandTest {
  @Test
  void summaryOfOneBatchCountsOnlyThatBatchOfReplay(@TempDir Path relay) throws IOException {
    var buffer = new UnsafeBuffer(new byte[256]);
    var entry =
        new ReplayEntryEncoder()
            .wrapAndApplyHeader(buffer, Integer.BYTES, new MessageHeaderEncoder())
            .firstBatchNumber(1)
            .batchCount(32)
            .firmId(4);
    buffer.putInt(0, entry.limit() - Integer.BYTES);
    Files.write(
        Files.createDirectory(relay.resolve("deliveries")).resolve("000000000001.deliveries"),
        Arrays.copyOf(buffer.byteArray(), entry.limit()));

    String output = runSuccessfully("deliveries", relay, "--summary", "--batch", 20);

    assertEquals(List.of("4,,1,0.00000,0.00000,0,1.00000"), output.lines().skip(1).toList());
  }
}
