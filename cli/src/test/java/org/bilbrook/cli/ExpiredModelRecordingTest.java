package org.bilbrook.cli;

import static org.bilbrook.cli.CommandResult.runCommand;
import static org.bilbrook.cli.CommandResult.runSuccessfully;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.local.LocalCluster;
import org.bilbrook.log.replica.LogDirectory;
import org.bilbrook.log.storage.FileDisk;
import org.bilbrook.log.storage.LogFiles;
import org.bilbrook.log.storage.LogTail;
import org.bilbrook.log.storage.LogWriter;
import org.bilbrook.log.storage.Metadata;
import org.bilbrook.protocol.BatchWriter;
import org.bilbrook.protocol.EntryView;
import org.bilbrook.server.node.admin.FirmSpec;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.server.setup.LocalTopology;
import org.bilbrook.server.setup.PortAllocator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** {@code tail --record} on a log that lacks the model of its first batch, as after retention. */
class ExpiredModelRecordingTest {
  private static final long MISSING_MODEL_VERSION = 1;
  private static final long BATCH_NUMBER = 1;
  private static final long SEQUENCE = 1;

  @Test
  void reportsOmittedBatch(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
      throws Exception {
    try (var ports = new PortAllocator()) {
      LocalTopology.createDefault()
          .withIngresses(1, 1)
          .withRelays(1, 1)
          .initializeCluster(directory, ports)
          .getNodes(NodeRole.REPLICA)
          .forEach(replica -> writeLog(replica.getLogDirectory()));
      try (var cluster = LocalCluster.restart(directory)) {
        cluster.awaitReady(LocalCluster.START_TIMEOUT);
        var firm = cluster.addFirms(List.of(FirmSpec.createParticipant("acme"))).getFirst();
        String credentials =
            "--credentials=" + Files.writeString(directory.resolve("acme"), firm.toFileText());
        runSuccessfully("tail", credentials, "--from=1", "--to=1", "--timeout=90s");

        CommandResult result =
            runCommand(
                "tail", credentials, "--from=1", "--to=1", "--record", directory.resolve("feed"));

        assertEquals(BilbrookCommand.ERROR_EXIT_STATUS, result.exitStatus(), result.output());
        assertTrue(
            result.output().contains("omits the batches from sequence number 1"), result.output());
      }
    }
  }

  private static void writeLog(Path logDirectory) {
    var entry = new UnsafeBuffer(new byte[1024]);
    BatchWriter batch =
        new BatchWriter()
            .startBatch(
                entry,
                EntryView.HEADER_LENGTH,
                BATCH_NUMBER,
                SEQUENCE,
                MISSING_MODEL_VERSION,
                new byte[0],
                0,
                0,
                1,
                0);
    batch.addRecord(0, 0, 0, new UnsafeBuffer(new byte[] {'a'}), 0, 1);
    EntryView.writeHeader(entry, BATCH_NUMBER, SEQUENCE, 0, batch.getLength(), 0, 0);
    LogDirectory.createLog(logDirectory);
    var tail = new LogTail(LogFiles.SEGMENT_LENGTH, () -> 1);
    var writer = new LogWriter(new FileDisk(logDirectory), tail, Metadata.CREATED, () -> {});
    tail.setWritableTerm(1);
    tail.appendMarker(false);
    int entryLength = EntryView.HEADER_LENGTH + batch.getLength() + 1;
    assertTrue(tail.appendEntry(1, entry, 0, entryLength));
    while (writer.hasPendingWrites()) {
      writer.doWork();
    }
    writer.onClose();
  }
}
