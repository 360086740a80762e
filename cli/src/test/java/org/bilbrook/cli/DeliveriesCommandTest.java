package org.bilbrook.cli;

import static org.bilbrook.cli.CommandResult.runSuccessfully;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;
import org.bilbrook.protocol.sbe.delivery.FirmEntryEncoder;
import org.bilbrook.protocol.sbe.delivery.MessageHeaderEncoder;
import org.bilbrook.protocol.sbe.delivery.ReplayEntryEncoder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeliveriesCommandTest {
  @Test
  void summaryOfOneBatchCountsOnlyThatBatchOfReplay(@TempDir Path relay) throws IOException {
    appendReplay(relay, 32);

    String output = runSuccessfully("deliveries", relay, "--summary", "--batch", 20);

    assertEquals(List.of("4,,1,0.00000,0.00000,0,1.00000"), output.lines().skip(1).toList());
  }

  @Test
  void separatesFirmsThatShareIdAfterRestore(@TempDir Path relay) throws IOException {
    appendName(relay, "beta");
    appendReplay(relay, 3);
    appendName(relay, "gamma");
    appendReplay(relay, 5);

    assertEquals(
        List.of(
            "4,\"beta\",3,0.00000,0.00000,0,1.00000", "4,\"gamma\",5,0.00000,0.00000,0,1.00000"),
        runSuccessfully("deliveries", relay, "--summary").lines().skip(1).toList());
    assertEquals(
        List.of("firm", "\"beta\"", "\"gamma\""),
        runSuccessfully("deliveries", relay, "--firm", 4)
            .lines()
            .map(line -> line.substring(line.lastIndexOf(',') + 1))
            .toList());
  }

  private static void appendName(Path relay, String name) throws IOException {
    appendEntry(
        relay,
        new FirmEntryEncoder()
            .wrapAndApplyHeader(
                new UnsafeBuffer(new byte[256]), Integer.BYTES, new MessageHeaderEncoder())
            .firmId(4)
            .firmName(name));
  }

  private static void appendReplay(Path relay, int batchCount) throws IOException {
    appendEntry(
        relay,
        new ReplayEntryEncoder()
            .wrapAndApplyHeader(
                new UnsafeBuffer(new byte[256]), Integer.BYTES, new MessageHeaderEncoder())
            .firstBatchNumber(1)
            .batchCount(batchCount)
            .firmId(4));
  }

  private static void appendEntry(Path relay, MessageEncoderFlyweight entry) throws IOException {
    entry.buffer().putInt(0, entry.limit() - Integer.BYTES);
    Files.write(
        Files.createDirectories(relay.resolve("deliveries")).resolve("000000000001.deliveries"),
        Arrays.copyOf(entry.buffer().byteArray(), entry.limit()),
        StandardOpenOption.CREATE,
        StandardOpenOption.APPEND);
  }
}
