package org.bilbrook.audit;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.log.CorruptLogException;
import org.bilbrook.log.archive.BatchArchive;
import org.bilbrook.log.replica.LogDirectory;
import org.bilbrook.log.storage.FileDisk;
import org.bilbrook.log.storage.LogFiles;
import org.bilbrook.log.storage.LogTail;
import org.bilbrook.log.storage.LogWriter;
import org.bilbrook.log.storage.Metadata;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.protocol.EntryView;
import org.bilbrook.protocol.OutcomeBlock;
import org.bilbrook.protocol.RefusalReason;
import org.bilbrook.protocol.sbe.control.ConfigurationRecordEncoder;
import org.bilbrook.protocol.sbe.control.MessageHeaderEncoder;
import org.bilbrook.protocol.sbe.control.ModelRecordEncoder;
import org.bilbrook.server.node.admin.Firm;
import org.bilbrook.server.node.admin.FirmLimits;
import org.bilbrook.server.node.admin.FirmRegistry;
import org.bilbrook.server.node.admin.RegistryCodec;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Searches a log with one refusal a second, whose gateway sequence number is that second. */
class HistorySearchTest {
  private static final long SECOND_NS = 1_000_000_000;
  private static final long START_NS = 1_800_000_000 * SECOND_NS;
  private static final int ENTRY_LENGTH = 128 << 10;

  @TempDir Path directory;
  private final LogTail tail = new LogTail(LogFiles.SEGMENT_LENGTH, () -> 1);
  private LogWriter writer;
  private long second;
  private long utcOffsetNs;
  private long utcVariationNs;
  private boolean hasVariation = true;
  private long registryVersion;
  private long appliedRateLimit = Firm.NO_RATE_LIMIT;

  @BeforeEach
  void createLog() {
    LogDirectory.createLog(directory);
    writer = new LogWriter(new FileDisk(directory), tail, Metadata.CREATED, () -> {});
    tail.setWritableTerm(1);
    tail.appendMarker(false);
  }

  @AfterEach
  void closeLog() {
    writer.onClose();
  }

  @ParameterizedTest
  @CsvSource({"-3600,false,true", "3600,false,true", "-3600,true,true", "-3600,false,false"})
  void findsOutcomesLoggedWhileWallClocksWereWrong(
      long stepSeconds, boolean isRestart, boolean hasVariation) {
    appendEntry(40);
    this.hasVariation = hasVariation;
    appendEntriesUntil(70);
    stepWallClocks(stepSeconds, isRestart);
    appendEntriesUntil(71);
    stepWallClocks(-stepSeconds, isRestart);
    appendEntriesUntil(100);

    assertEquals(
        List.of(70L),
        findRefusals(70 + stepSeconds).stream().map(LoggedOutcome::gatewaySequence).toList());
  }

  @Test
  void readsOnlyNearTheRequestedTime() throws IOException {
    appendEntry(40);
    appendEntriesUntil(300);
    appendEntry(40);
    Path segment = directory.resolve(LogFiles.getSegmentName(0));
    try (var search = new HistorySearch(directory);
        var file = new RandomAccessFile(segment.toFile(), "rw")) {
      file.seek(5L * ENTRY_LENGTH);
      file.write(1);

      assertEquals(1, findRefusals(search, 300).size());
      assertThrows(CorruptLogException.class, () -> findRefusals(search, 5));
    }
  }

  @ParameterizedTest
  @CsvSource({"40,5000", "5000,40"})
  void refusalHasAppliedRateLimitLongAfterChange(long previousLimit, long nextLimit) {
    appliedRateLimit = previousLimit;
    appendEntry(previousLimit);
    appendEntry(nextLimit);
    appendEntriesUntil(10);
    appliedRateLimit = nextLimit;
    appendEntriesUntil(11);

    for (long utcSecond = 0; utcSecond < 10; utcSecond++) {
      assertEquals(previousLimit, findRefusals(utcSecond).getFirst().maxOrdersPerSecond());
    }
    assertEquals(nextLimit, findRefusals(10).getFirst().maxOrdersPerSecond());
  }

  @Test
  void refusalOfEarlierReleaseHasNoRateLimit() {
    appendEntry(40);
    appendEntry(5000);
    appendEntriesUntil(10);

    assertEquals(Firm.NO_RATE_LIMIT, findRefusals(9).getFirst().maxOrdersPerSecond());
  }

  @Test
  void namesFirmFromLaterRegistryIfSourceHasNoEarlierOne() {
    appendEntriesUntil(BatchArchive.MAX_CONTEXT_DISTANCE / ENTRY_LENGTH + 10);
    appendEntry(40);

    LoggedOutcome.Refusal refusal = findRefusals(5).getFirst();

    assertEquals(Optional.of("acme"), Optional.ofNullable(refusal.firm()).map(Firm::name));
    assertEquals(Firm.NO_RATE_LIMIT, refusal.maxOrdersPerSecond());
  }

  @Test
  void reportsMissingRegistryInsteadOfUnknownFirm() {
    appendEntriesUntil(10);
    var query = new HistorySearch.Query(-START_NS, 2 * START_NS, "acme", false);

    try (var search = new HistorySearch(directory)) {
      String message =
          assertThrows(
                  IllegalArgumentException.class,
                  () -> search.findOutcomes(query, _ -> {}, _ -> {}))
              .getMessage();

      assertTrue(message.contains("holds no firm registry"), message);
    }
  }

  @Test
  void orderHasNoStampWhoseStoredOffsetIsSaturated() {
    appendEntry(40);
    BatchView batch = new TestHistory().getBatch(1);
    int stampsOffset = EntryView.HEADER_LENGTH + batch.getLength();
    var entry = new UnsafeBuffer(new byte[stampsOffset + Integer.BYTES * batch.getOrderCount()]);
    EntryView.writeHeader(entry, 1, 1, START_NS + SECOND_NS, batch.getLength(), 0, 0);
    entry.putBytes(EntryView.HEADER_LENGTH, batch.getBuffer(), 0, batch.getLength());
    entry.putInt(0, TestHistory.FIXED_STAMPS_VERSION);
    entry.putInt(stampsOffset, Integer.MIN_VALUE);
    commitEntry(entry);

    List<OptionalLong> stampsNs = new ArrayList<>();
    try (var search = new HistorySearch(directory)) {
      search.findOutcomes(
          new HistorySearch.Query(-START_NS, 2 * START_NS, null, false),
          outcome -> {
            if (outcome instanceof LoggedOutcome.Sequenced order) {
              stampsNs.add(order.stampNs());
            }
          },
          _ -> {});
    }

    assertEquals(
        List.of(OptionalLong.empty(), OptionalLong.of(batch.getCorrectedTimeNs(1))),
        stampsNs.subList(0, 2));
  }

  private List<LoggedOutcome.Refusal> findRefusals(long utcSecond) {
    try (var search = new HistorySearch(directory)) {
      return findRefusals(search, utcSecond);
    }
  }

  private static List<LoggedOutcome.Refusal> findRefusals(HistorySearch search, long utcSecond) {
    List<LoggedOutcome> outcomes = new ArrayList<>();
    long fromNs = START_NS + utcSecond * SECOND_NS;
    search.findOutcomes(
        new HistorySearch.Query(fromNs, fromNs + SECOND_NS, null, false), outcomes::add, _ -> {});
    return outcomes.stream().map(LoggedOutcome.Refusal.class::cast).toList();
  }

  private void stepWallClocks(long stepSeconds, boolean isRestart) {
    utcOffsetNs += stepSeconds * SECOND_NS;
    utcVariationNs += Math.abs(stepSeconds) * SECOND_NS;
    if (isRestart) {
      utcVariationNs = 0;
      tail.setWritableTerm(tail.getWritableTerm() + 1);
      tail.appendMarker(false);
    }
  }

  private void appendEntriesUntil(long endSecond) {
    while (second < endSecond) {
      appendEntry(0);
    }
  }

  /** Also logs a registry unless {@code rateLimit} is 0. */
  private void appendEntry(long rateLimit) {
    var entry = new UnsafeBuffer(new byte[ENTRY_LENGTH]);
    OutcomeBlock.writeRefusals(
        entry, EntryView.HEADER_LENGTH, 0, second, 1, 0, RefusalReason.RATE_LIMITED);
    OutcomeBlock.writeRateLimit(
        entry, EntryView.HEADER_LENGTH, appliedRateLimit, Long.signum(appliedRateLimit));
    int controlOffset = EntryView.HEADER_LENGTH + OutcomeBlock.HEADER_LENGTH;
    int controlLength = ENTRY_LENGTH - controlOffset;
    int paddingOffset =
        controlOffset + (rateLimit == 0 ? 0 : writeRegistry(entry, controlOffset, rateLimit));
    entry.putInt(paddingOffset, ENTRY_LENGTH - paddingOffset - Integer.BYTES);
    new ModelRecordEncoder()
        .wrapAndApplyHeader(entry, paddingOffset + Integer.BYTES, new MessageHeaderEncoder());
    long timeNs = START_NS + second++ * SECOND_NS;
    EntryView.writeHeader(entry, 1, 1, timeNs, 0, OutcomeBlock.HEADER_LENGTH, controlLength);
    EntryView.writeTimes(
        entry, timeNs, utcOffsetNs, hasVariation ? utcVariationNs : EntryView.UNKNOWN_VARIATION);
    commitEntry(entry);
  }

  private void commitEntry(UnsafeBuffer entry) {
    assertTrue(tail.appendEntry(tail.getWritableTerm(), entry, 0, entry.capacity()));
    tail.advanceCommit(tail.getEndPosition());
    tail.appendMarker(false);
    while (writer.hasPendingWrites()) {
      writer.doWork();
    }
  }

  private int writeRegistry(UnsafeBuffer entry, int offset, long rateLimit) {
    Firm firm =
        new Firm(0, "acme", FirmRegistry.hashToken("token"), Set.of(), List.of(0))
            .withLimits(FirmLimits.NONE.withMaxOrdersPerSecond(rateLimit));
    byte[] document = RegistryCodec.encodeFirms(List.of(firm));
    int limit =
        new ConfigurationRecordEncoder()
            .wrapAndApplyHeader(entry, offset + Integer.BYTES, new MessageHeaderEncoder())
            .version(++registryVersion)
            .putDocument(document, 0, document.length)
            .limit();
    entry.putInt(offset, limit - offset - Integer.BYTES);
    return limit - offset;
  }
}
