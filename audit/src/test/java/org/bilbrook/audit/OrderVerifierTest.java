package org.bilbrook.audit;

import static org.bilbrook.audit.TestHistory.BATCH_COUNT;
import static org.bilbrook.audit.TestHistory.ORDERS_PER_BATCH;
import static org.bilbrook.audit.TestHistory.getFirstSequence;
import static org.bilbrook.transport.ParserFuzzer.fuzzParser;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import java.util.stream.IntStream;
import org.bilbrook.audit.OrderVerifier.Difference;
import org.bilbrook.audit.OrderVerifier.Result;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.protocol.FormatException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OrderVerifierTest {
  private final TestHistory history = new TestHistory();
  private Path file;

  @BeforeEach
  void resolveFile(@TempDir Path directory) {
    file = directory.resolve("feed.recording");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 8, 100})
  void acceptsAValidHistoryWithTheSameTotalsOnAnyThreadCount(int threadCount) throws IOException {
    Result result = OrderVerifier.verifyHistory(history.writeRecording(file), threadCount, 1);

    assertEquals(new Result(40, 40 * ORDERS_PER_BATCH, 4, 0, Optional.empty()), result);
  }

  @Test
  void acceptsARecordingThatStartsBetweenModels() throws IOException {
    history.writeRecording(file, IntStream.rangeClosed(15, BATCH_COUNT));

    assertEquals(new Result(26, 26 * ORDERS_PER_BATCH, 2, 0, Optional.empty()), verifyFile());
  }

  /** With keys at multiples of 100 ns, about a quarter of the orders are in exact ties. */
  @Test
  void acceptsTheOrderingFeedWithoutItsTieSeeds() throws IOException {
    history.extractOrdering();
    history.writeRecording(file);

    assertEquals(new Result(40, 40 * ORDERS_PER_BATCH, 4, 0, Optional.empty()), verifyFile());
  }

  @Test
  void findsAnExchangedPairInTheOrderingFeed() throws IOException {
    history.exchangeRecords(7, 20, 30);
    history.extractOrdering();
    history.writeRecording(file);

    assertEquals(getFirstSequence(7) + 20, verifyFile().difference().orElseThrow().sequence());
  }

  @Test
  void namesTheFirstOfTwoExchangedPairs() throws IOException {
    history.exchangeRecords(7, 20, 30);
    history.exchangeRecords(33, 2, 9);
    history.writeRecording(file);

    Difference difference = verifyFile().difference().orElseThrow();

    assertEquals(7, difference.batchNumber());
    assertEquals(getFirstSequence(7) + 20, difference.sequence());
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 10, 11, 12, 20, 21, 22, 39})
  void findsAMissingBatchAlsoAtARangeBoundary(int missingNumber) throws IOException {
    history.writeRecording(
        file, IntStream.rangeClosed(1, BATCH_COUNT).filter(n -> n != missingNumber));

    assertEquals(missingNumber + 1L, verifyFile().difference().orElseThrow().batchNumber());
  }

  @Test
  void findsAnOrderThatBelongsInAnEarlierBatch() throws IOException {
    int baseTimeOffset = 40;
    history.editBatch(
        5, buffer -> buffer.putLong(baseTimeOffset, buffer.getLong(baseTimeOffset) - 10_000));
    history.writeRecording(file);

    Difference difference = verifyFile().difference().orElseThrow();

    assertEquals(getFirstSequence(5), difference.sequence());
    assertTrue(difference.reason().contains("earlier batch"), difference.reason());
  }

  @Test
  void findsAReplacedPayloadByTheRunningHash() throws IOException {
    history.editBatch(5, buffer -> buffer.putByte(buffer.capacity() - 1, (byte) 1));
    history.writeRecording(file);

    Difference difference = verifyFile().difference().orElseThrow();

    assertEquals(6, difference.batchNumber());
    assertTrue(difference.reason().contains("previous hash"), difference.reason());
  }

  @Test
  void findsAnUnderstatedThreshold() throws IOException {
    // The model follows a directory of five sections.
    int modelOffset = BatchView.HEADER_LENGTH + 5 * 6;
    history.editBatch(11, buffer -> buffer.putInt(modelOffset + 4, 500_000));
    history.writeRecording(file);

    Difference difference = verifyFile().difference().orElseThrow();

    assertEquals(11, difference.batchNumber());
    assertTrue(difference.reason().contains("threshold"), difference.reason());
  }

  @Test
  void ignoresAnIncompleteLastRecord() throws IOException {
    byte[] bytes = Files.readAllBytes(history.writeRecording(file));
    Files.write(file, Arrays.copyOf(bytes, bytes.length - 5));

    assertEquals(new Result(39, 39 * ORDERS_PER_BATCH, 4, 0, Optional.empty()), verifyFile());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 8, 12, 34, 20_000})
  void rejectsADamagedMagicVersionMarkerLengthOrPayload(int position) throws IOException {
    byte[] bytes = Files.readAllBytes(history.writeRecording(file));
    bytes[position] ^= 0x10;
    Files.write(file, bytes);

    assertThrows(FormatException.class, this::verifyFile);
  }

  @Test
  void verifiesMutatedRecording() throws IOException {
    fuzzParser(
        Files.readAllBytes(history.writeRecording(file, IntStream.of(1))),
        bytes -> {
          Files.write(file, bytes);
          verifyFile();
        },
        FormatException.class);
  }

  private Result verifyFile() throws IOException {
    return OrderVerifier.verifyHistory(file, 4, 1);
  }
}
