package org.bilbrook.cli;

import static org.bilbrook.cli.CommandResult.runCommand;
import static org.bilbrook.cli.CommandResult.runSuccessfully;
import static org.bilbrook.cli.TimeRangeOptions.formatTime;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.bilbrook.audit.HistorySearch;
import org.bilbrook.audit.HistorySource;
import org.bilbrook.audit.LoggedOutcome;
import org.bilbrook.audit.SequenceRange;
import org.bilbrook.core.ordering.BoundLimits;
import org.bilbrook.log.CorruptLogException;
import org.bilbrook.log.LogReader;
import org.bilbrook.log.archive.BatchArchive;
import org.bilbrook.log.replica.LogDirectory;
import org.bilbrook.log.storage.FileDisk;
import org.bilbrook.log.storage.LogFiles;
import org.bilbrook.log.storage.RecordView;
import org.bilbrook.log.storage.SegmentAllocator;
import org.bilbrook.server.setup.SettingsTables;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The commands on a stopped replica's log whose end is damaged or in doubt. */
class IncompleteSourceTest {
  @TempDir Path directory;
  private String configOption;
  private Path log;
  private Path segment;
  private byte[] content;
  private long lastSequence;

  /** The offset after the record that holds the last order. */
  private int endOffset;

  @BeforeEach
  void copyLog() throws IOException {
    runSuccessfully(
        "init",
        "127.0.0.1",
        "127.0.0.2",
        "127.0.0.3",
        "--retention=keep",
        "--directory",
        directory);
    Path clusterFile = directory.resolve("cluster.toml");
    configOption = "--config=" + clusterFile;
    log = SettingsTables.loadCluster(clusterFile).getNode("replica-1").getLogDirectory();
    Files.createDirectories(log);
    try (var files = Files.newDirectoryStream(Path.of("src/test/logs/e8c3041-replica"))) {
      for (Path file : files) {
        Files.copy(file, log.resolve(file.getFileName()));
      }
    }
    segment = log.resolve(LogFiles.getSegmentName(1));
    content = Files.readAllBytes(segment);
    LogReader reader = LogDirectory.createReaderFactory(log).get();
    try (var archive = new BatchArchive(reader)) {
      lastSequence = archive.readLastBatch().getNextSequence() - 1;
      archive.readBatchWithSequence(lastSequence);
      endOffset =
          (int) (reader.getEntryIndex() - LogFiles.SEGMENT_LENGTH)
              + RecordView.getRecordLength(reader.getEntry().capacity());
    }
  }

  @Test
  void everyCommandRefusesDamagedLastOrder() throws IOException {
    content[endOffset - 1] ^= 1;
    Files.write(segment, content);

    String expected = "lacks committed records";
    assertFails(expected, "verify", log);
    assertFails(expected, "orders", log);
    assertFails(expected, "explain", "1", "2", "--source", log);
    assertFails(expected, "log", "backup", configOption, "replica-1", directory.resolve("backup"));
    assertFails(expected, "log", "restore", configOption, "replica-2", log);
  }

  /** Imitates a running replica that obtains no marker. */
  @Test
  void ordersReportsReplicaThatIsBehindItsLeader() throws IOException {
    Path lockFile = Files.write(log.resolve("lock"), new byte[Long.BYTES]);
    runSuccessfully("orders", log);

    try (var channel = FileChannel.open(lockFile, StandardOpenOption.WRITE);
        var _ = channel.lock()) {
      // A later entry can hold an earlier UTC time, so a past range needs the marker too.
      assertFails("did not catch up with a leader", "orders", log, "--to=2020-01-01T00:00:00Z");
    }
  }

  @Test
  void everyCommandStatesEndOfStoppedReplica() {
    String expectedText = "Its committed log ends at sequence number " + lastSequence + ";";
    Path backup = directory.resolve("backup");

    for (String output :
        List.of(
            runSuccessfully("orders", log, "--refused"),
            runSuccessfully("verify", log),
            runSuccessfully("explain", 1, 2, "--source", log),
            runSuccessfully("log", "backup", configOption, "replica-1", backup))) {
      assertTrue(output.contains(expectedText), output);
    }
    assertFalse(runSuccessfully("verify", backup).contains("No replica runs"));
  }

  @Test
  void reportsOrdersWhoseCommitIsInDoubt() throws IOException {
    Files.write(segment, Arrays.copyOf(content, endOffset));
    Path backup = directory.resolve("backup");

    assertFails(",in_doubt," + lastSequence + ",", "orders", log);
    assertFails(lastSequence + ", are in doubt", "verify", log);
    assertFails(lastSequence + ", are in doubt", "explain", 1, lastSequence, "--source", log);
    assertFails("may lack the last", "log", "backup", configOption, "replica-1", backup);
    runSuccessfully("log", "restore", configOption, "replica-2", backup);
  }

  @Test
  void restoresOrdersInDoubtFromBackupOfFirstRelease() throws IOException {
    Files.write(segment, Arrays.copyOf(content, endOffset));
    // Only its spare segments distinguish a log of that release from a backup.
    Files.delete(log.resolve(LogFiles.getSegmentName(2)));
    Files.delete(log.resolve(LogFiles.getSegmentName(3)));

    assertFails(",in_doubt," + lastSequence + ",", "orders", log);
    String output = runSuccessfully("log", "restore", configOption, "replica-2", log);
    assertTrue(output.contains(" to " + lastSequence + "."), output);
  }

  @Test
  void extensionDoesNotCommitOrdersInDoubtInBackupOfFirstRelease() throws IOException {
    Path backup = createBackupWithOrdersInDoubt();
    Files.write(segment, Arrays.copyOf(Arrays.copyOf(content, endOffset), content.length));

    for (int extensionCount = 0; extensionCount < 2; extensionCount++) {
      assertFails("is usable", "log", "backup", configOption, "replica-1", backup);
      assertFails("in doubt", "verify", backup);
    }

    String output = runSuccessfully("log", "restore", configOption, "replica-2", backup);
    assertTrue(output.contains(" to " + lastSequence + "."), output);
  }

  @Test
  void failedExtensionKeepsOrdersInDoubtInBackupOfFirstRelease() throws IOException {
    Path backup = createBackupWithOrdersInDoubt();
    // A directory of this name fails the first write of a segment.
    Files.createDirectories(backup.resolve("copied" + LogFiles.TEMPORARY_SUFFIX).resolve("child"));

    assertFails("copied", "log", "backup", configOption, "replica-1", backup);

    String output = runSuccessfully("log", "restore", configOption, "replica-2", backup);
    assertTrue(output.contains(" to " + lastSequence + "."), output);
  }

  @Test
  void readsRetainedHistoryIfRetentionDeletesOldestSegmentMeanwhile() throws IOException {
    List<SequenceRange> ranges = new ArrayList<>();

    SequenceRange range =
        RetainedHistory.readHistory(
            () -> {
              var source = new HistorySource(log);
              ranges.add(source.readCommittedRange());
              LogFiles.storeFirstRetainedNumber(new FileDisk(log), 1);
              Files.deleteIfExists(log.resolve(LogFiles.getSegmentName(0)));
              return source.readCommittedRange();
            });

    assertEquals(2, ranges.size());
    assertEquals(ranges.getLast(), range);
    assertTrue(range.first() > ranges.getFirst().first(), ranges.toString());
    assertEquals(lastSequence + 1, range.next());
  }

  @Test
  void searchReturnsEveryOutcomeIfRetentionRecyclesSegmentMeanwhile() throws IOException {
    List<Long> expectedTimesNs;
    try (var search = new HistorySearch(log)) {
      expectedTimesNs = findOutcomeTimesNs(search);
    }
    var disk = new FileDisk(log);
    Path recycledFile = log.resolve("recycled.tmp");

    try (var search = new HistorySearch(log)) {
      LogFiles.storeFirstRetainedNumber(disk, 1);
      SegmentAllocator.recycleSegment(disk, 0);

      assertEquals(expectedTimesNs, findOutcomeTimesNs(search));
      assertFalse(disk.hasFile(LogFiles.getSegmentName(0)));
      assertFalse(Files.exists(recycledFile));
    }

    SegmentAllocator.recycleSegment(disk, 1);
    assertTrue(Files.exists(recycledFile));
  }

  @Test
  void ordersFailsForTimeRangeThatSourceLacks() throws IOException {
    String fromOption = "--from=2020-01-01T00:00:00";
    runSuccessfully("orders", log, fromOption);
    Path export = Files.createDirectory(directory.resolve("export"));
    Files.copy(log.resolve(LogFiles.getSegmentName(0)), export.resolve(LogFiles.getSegmentName(0)));
    LogFiles.storeFirstRetainedNumber(new FileDisk(log), 1);
    Files.delete(log.resolve(LogFiles.getSegmentName(0)));

    assertFails("so the CSV is incomplete", "orders", log, fromOption);
    assertTrue(runSuccessfully("orders", log).contains("lacks the outcomes before"));
    assertFails("so the CSV may be incomplete", "orders", export, "--to=2200-01-01T00:00:00");
    runSuccessfully("orders", export, fromOption);
  }

  /** A later entry may hold an order whose corrected time is a penalty before the last horizon. */
  @Test
  void ordersFailsForRangeThatEndsWithinPenaltyOfCopyEnd() throws IOException {
    Path export = Files.createDirectory(directory.resolve("export"));
    Files.copy(log.resolve(LogFiles.getSegmentName(0)), export.resolve(LogFiles.getSegmentName(0)));
    long lastUtcNs;
    try (var search = new HistorySearch(export)) {
      lastUtcNs = search.getLastUtcNs();
    }
    String toOption = "--to=" + formatTime(lastUtcNs - BoundLimits.MAX_PENALTY_NS + 1);

    assertFails("so the CSV may be incomplete", "orders", export, toOption);
    String error = runCommand("orders", export, toOption).output();
    runSuccessfully("orders", export, error.replaceFirst("(?s).*ends at (\\S+),.*", "--to=$1"));
  }

  @Test
  void ordersFailsForRangeThatStartsAtFirstRetainedEntry() throws IOException {
    LogFiles.storeFirstRetainedNumber(new FileDisk(log), 1);
    Files.delete(log.resolve(LogFiles.getSegmentName(0)));
    String fromOption;
    try (var search = new HistorySearch(log)) {
      fromOption = "--from=" + formatTime(search.getFirstUtcNs());
    }

    assertFails("so the CSV is incomplete", "orders", log, fromOption);
    String error = runCommand("orders", log, fromOption).output();
    runSuccessfully(
        "orders", log, error.replaceFirst("(?s).*outcomes before (\\S+),.*", "--from=$1"));
  }

  private static List<Long> findOutcomeTimesNs(HistorySearch search) {
    List<LoggedOutcome> outcomes = new ArrayList<>();
    search.findOutcomes(
        new HistorySearch.Query(0, Long.MAX_VALUE, null, false), outcomes::add, outcomes::add);
    assertFalse(outcomes.isEmpty());
    return outcomes.stream().map(LoggedOutcome::utcNs).toList();
  }

  @Test
  void reportsRetainedSegmentThatDisappearsMeanwhileAsDamage() throws IOException {
    var source = new HistorySource(log);
    Files.delete(log.resolve(LogFiles.getSegmentName(0)));

    assertThrows(CorruptLogException.class, source::readCommittedRange);
  }

  private static void assertFails(String expectedText, Object... arguments) {
    CommandResult result = runCommand(arguments);
    assertEquals(BilbrookCommand.ERROR_EXIT_STATUS, result.exitStatus(), result.output());
    assertTrue(result.output().contains(expectedText), result.output());
  }

  private Path createBackupWithOrdersInDoubt() throws IOException {
    Path backup = Files.createDirectory(directory.resolve("backup"));
    try (var files = Files.newDirectoryStream(log)) {
      for (Path file : files) {
        Files.copy(file, backup.resolve(file.getFileName()));
      }
    }
    Files.write(backup.resolve(segment.getFileName()), Arrays.copyOf(content, endOffset));
    Files.delete(backup.resolve(LogFiles.getSegmentName(2)));
    Files.delete(backup.resolve(LogFiles.getSegmentName(3)));
    return backup;
  }
}
