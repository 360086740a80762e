package org.bilbrook.server.replica;

import static org.bilbrook.server.StoredFixture.EPOCH_0_3_0;
import static org.bilbrook.server.StoredFixture.RELEASE_0_1_0;
import static org.bilbrook.server.StoredFixture.RELEASE_0_3_0;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.log.LogReader;
import org.bilbrook.log.replica.LogDirectory;
import org.bilbrook.log.storage.LogFiles;
import org.bilbrook.log.storage.Snapshot;
import org.bilbrook.protocol.EntryView;
import org.bilbrook.protocol.FormatException;
import org.bilbrook.protocol.sbe.control.MessageHeaderDecoder;
import org.bilbrook.server.node.admin.ConfigurationStore.Document;
import org.bilbrook.server.node.admin.Firm;
import org.bilbrook.server.node.admin.RegistryCodec;
import org.bilbrook.server.node.witness.Lineage;
import org.bilbrook.server.replica.state.ReplicatedState;
import org.bilbrook.server.replica.state.RestorePoint;
import org.bilbrook.server.replica.state.RollbackDetector;
import org.bilbrook.server.replica.state.TradingDecision;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;

/** The control records, the snapshot state and the firm registry that a release stored. */
class StoredStateTest {
  private static final Path LOG_DIRECTORY = RELEASE_0_1_0.resolve("log");
  private static final byte FUTURE_VERSION = 99;
  private static final int VERSION_OFFSET = MessageHeaderDecoder.versionEncodingOffset();

  @Test
  void rebuildsStateFromWholeLog() {
    assertReachesFinalState(new ReplicatedState(), 0);
  }

  @Test
  void rebuildsStateFromSnapshot() throws IOException {
    ReplicatedState state = ReplicatedState.decodeSnapshot(readSnapshotState());
    assertEquals(104, state.getNextSequence());
    assertEquals(List.of("acme"), getFirmNames(state.getDocument()));
    assertReachesFinalState(state, LogFiles.SEGMENT_LENGTH);
  }

  /** An ingress has a commit of an earlier upgrade, past which 0.1.0 has written since. */
  @Test
  void contradictsCommitWithinEntriesOfFirstRelease() throws IOException {
    ReplicatedState state = ReplicatedState.decodeSnapshot(readSnapshotState());
    assertReachesFinalState(state, LogFiles.SEGMENT_LENGTH);
    var log = new InMemoryLog();
    var detector = new RollbackDetector(log);
    detector.setAppliedLineage(state.getLineage());

    detector.verifyReport(
        "ingress-1", List.of(Lineage.EMPTY.withLeadership(log.epoch, 5).withEnd(4096, 9)));

    assertTrue(log.hasLostCommit);
  }

  @Test
  void rebuildsStateFromSnapshotOfRelease030() throws IOException {
    byte[] content = Files.readAllBytes(RELEASE_0_3_0.resolve("log/odd.snapshot"));

    var state = ReplicatedState.decodeSnapshot(Snapshot.decode(content).getState());

    assertEquals(151, state.getNextSequence());
    assertEquals(new RestorePoint(EPOCH_0_3_0, 100, 0), state.getRestorePoint());
    assertEquals(new TradingDecision(EPOCH_0_3_0, false), state.getTradingDecision());
    assertEquals(List.of("demo", "acme", "revoked"), getFirmNames(state.getDocument()));
  }

  @Test
  void refusesFutureSnapshotState() throws IOException {
    byte[] content = readSnapshotState();
    content[0] = FUTURE_VERSION;
    assertRefusesFutureVersion("snapshot", () -> ReplicatedState.decodeSnapshot(content));
  }

  @Test
  void refusesFutureLogEntryAndControlRecord() throws IOException {
    byte[] content = readSnapshotState();
    var buffer = new UnsafeBuffer(content);
    int entryOffset = 2 * Integer.BYTES + buffer.getInt(Integer.BYTES);
    EntryView entry = new EntryView().wrap(buffer, entryOffset, content.length - entryOffset);

    content[entry.getControlOffset() + Integer.BYTES + VERSION_OFFSET] = FUTURE_VERSION;
    assertRefusesFutureVersion("control record", () -> ReplicatedState.decodeSnapshot(content));
    content[entryOffset] = FUTURE_VERSION;
    assertRefusesFutureVersion("log entry", () -> ReplicatedState.decodeSnapshot(content));
  }

  @Test
  void refusesFutureRegistry() throws IOException {
    Document document = ReplicatedState.decodeSnapshot(readSnapshotState()).getDocument();
    document.content()[VERSION_OFFSET] = FUTURE_VERSION;
    assertRefusesFutureVersion("firm registry", () -> getFirmNames(document));
  }

  private static void assertReachesFinalState(ReplicatedState state, long firstIndex) {
    try (LogReader reader = LogDirectory.createReaderFactory(LOG_DIRECTORY).get()) {
      for (long index = firstIndex; reader.readEntry(index); index = reader.getEntryIndex() + 1) {
        EntryView view = new EntryView().wrap(reader.getEntry(), 0, reader.getEntry().capacity());
        state.applyRecords(reader.getEntryIndex(), view, OptionalLong.empty());
        state.applyOutcomes(view);
      }
    }
    assertEquals(211, state.getNextSequence());
    assertEquals(76, state.getNextBatchNumber());
    assertFalse(state.isHalted());
    assertTrue(state.copySessions()[1].attempt() > 0);
    assertEquals("acme", getFirmNames(state.getDocument()).getFirst());
  }

  private static byte[] readSnapshotState() throws IOException {
    byte[] content = Files.readAllBytes(LOG_DIRECTORY.resolve("odd.snapshot"));
    return Objects.requireNonNull(Snapshot.decode(content)).getState();
  }

  private static List<String> getFirmNames(Document document) {
    return RegistryCodec.decodeRegistry(document).getFirms().stream().map(Firm::name).toList();
  }

  private static void assertRefusesFutureVersion(String formatName, Executable reader) {
    String message = String.valueOf(assertThrows(FormatException.class, reader).getMessage());
    assertTrue(message.startsWith(formatName + " has format version " + FUTURE_VERSION), message);
  }
}
