package org.bilbrook.server.replica;

import static org.bilbrook.transport.ParserFuzzer.fuzzParser;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.Random;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.log.storage.Snapshot;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.protocol.EntryView;
import org.bilbrook.protocol.FormatException;
import org.bilbrook.server.replica.state.ReplicatedState;
import org.bilbrook.transport.ParserFuzzer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Mutations of what a real sequencer logs. A view that accepts one must stay within its bytes. */
class LogFormatFuzzTest {
  private static final int VERSION_1_BATCH_HEADER_LENGTH = 56;

  private final SequencerFixture fixture = new SequencerFixture(1, 1);
  private byte[] entry;

  @BeforeEach
  void commitOrders() {
    ScriptedSource source = fixture.sources.getFirst();
    fixture.logOn(source, 0);
    for (int count = 0; count < 2; count++) {
      source.addOrders(0, fixture.getTimeNs(), 1000, 3, 8);
      fixture.closeAllSlots();
    }
    entry =
        fixture.log.committed.stream().filter(it -> wrapEntry(it).hasBatch()).toList().getLast();
  }

  @Test
  void readsMutatedBatch() {
    int endOffset = EntryView.HEADER_LENGTH + wrapEntry(entry).getBatch().getLength();

    fuzzParser(
        Arrays.copyOfRange(entry, EntryView.HEADER_LENGTH, endOffset),
        bytes -> {
          BatchView batch = new BatchView().wrap(new UnsafeBuffer(bytes), 0, bytes.length);
          assertAscending(
              bytes[0] == 1 ? VERSION_1_BATCH_HEADER_LENGTH : BatchView.HEADER_LENGTH,
              batch.getFirstPayloadOffset(),
              bytes.length);
          // Without its payloads, the buffer rejects any read past the sections.
          batch.wrap(
              new UnsafeBuffer(bytes, 0, batch.getFirstPayloadOffset()),
              0,
              batch.getFirstPayloadOffset());
          batch.copyModelBytes();
          for (int index = 0; index < batch.getRecordCount(); index++) {
            batch.getGatewayId(index);
            batch.getPayloadLength(index);
            batch.getCorrectedTimeNs(index);
            batch.getDeclaredBoundNs(index);
          }
        },
        FormatException.class);
  }

  @Test
  void readsMutatedEntry() {
    fuzzParser(
        entry,
        bytes -> {
          EntryView view = wrapEntry(bytes);
          assertAscending(
              EntryView.HEADER_LENGTH,
              view.getOutcomesOffset(),
              view.getControlOffset(),
              bytes.length);
          view.getOutcomes();
          if (view.hasBatch() && view.getBatch().getOrderCount() > 0) {
            view.getStampNs(0);
          }
        },
        FormatException.class);
  }

  @Test
  void decodesMutatedState() {
    fuzzParser(encodeState(), ReplicatedState::decodeSnapshot, FormatException.class);
  }

  @Test
  void rejectsEveryMutatedSnapshotFile() {
    byte[] expected = new Snapshot(3, 3, Snapshot.INITIAL.getLastRecord(), encodeState()).encode();
    var random = new Random(1);

    for (int count = 0; count < 2000; count++) {
      byte[] content = ParserFuzzer.mutateInput(expected, random);
      if (Snapshot.decode(content) != null) {
        assertArrayEquals(expected, content);
      }
    }
  }

  private byte[] encodeState() {
    var state = new ReplicatedState();
    fixture.log.committed.forEach(bytes -> state.applyEntry(wrapEntry(bytes)));
    return state.encodeSnapshot();
  }

  private static EntryView wrapEntry(byte[] bytes) {
    return new EntryView().wrap(new UnsafeBuffer(bytes), 0, bytes.length);
  }

  private static void assertAscending(int... offsets) {
    for (int index = 1; index < offsets.length; index++) {
      assertTrue(offsets[index - 1] <= offsets[index], () -> Arrays.toString(offsets));
    }
  }
}
