package org.bilbrook.server.replica;

import static org.bilbrook.server.StoredFixture.RELEASE_0_1_0;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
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
    long horizonNs = state.getHorizonNs();
    var buffer = new UnsafeBuffer(new byte[EntryView.HEADER_LENGTH]);
    EntryView.writeHeader(buffer, 1, 1, horizonNs, 0, 0, 0);

    state.sampleHorizon(
        7, 9, LogFiles.SEGMENT_LENGTH, new EntryView().wrap(buffer, 0, buffer.capacity()));

    assertTrue(state.getRollbackDetector().contradictsCommit(7, 4096, horizonNs - 1));
    assertFalse(
        state.getRollbackDetector().contradictsCommit(7, LogFiles.SEGMENT_LENGTH, horizonNs));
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
        state.applyEntry(new EntryView().wrap(reader.getEntry(), 0, reader.getEntry().capacity()));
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
