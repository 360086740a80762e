package org.bilbrook.audit;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static org.bilbrook.server.StoredFixture.RELEASE_0_1_0;
import static org.bilbrook.server.StoredFixture.RELEASE_0_3_0;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.bilbrook.client.Credentials;
import org.bilbrook.log.LogSettings;
import org.bilbrook.log.storage.FileDisk;
import org.bilbrook.log.storage.LogFiles;
import org.bilbrook.log.storage.LogLoader;
import org.bilbrook.log.storage.LogTail;
import org.bilbrook.log.storage.Metadata;
import org.bilbrook.log.storage.RecordView;
import org.bilbrook.server.relay.DeliveryRecordReader;
import org.bilbrook.server.relay.DeliveryRecordReader.Event;
import org.bilbrook.server.relay.DeliveryRecordReader.Kind;
import org.bilbrook.server.setup.SettingsTables;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each file that a release wrote opens, and the same file with a future version is refused. */
class StoredFormatsTest {
  private static final byte FUTURE_VERSION = 99;
  private static final int LOG_VERSION_OFFSET = 4;

  @TempDir Path directory;

  @BeforeEach
  void copyFixture() throws IOException {
    try (Stream<Path> files = Files.walk(RELEASE_0_1_0)) {
      for (Path file : files.skip(1).toList()) {
        Files.copy(file, directory.resolve(RELEASE_0_1_0.relativize(file)));
      }
    }
  }

  @Test
  void opensLog() throws IOException {
    assertVerifies(directory.resolve("log"), 75, 210);
    assertTrue(recoverLog().isIntact());
  }

  @Test
  void opensFilesOfRelease030() throws IOException {
    assertVerifies(RELEASE_0_3_0.resolve("log"), 158, 200);
    assertVerifies(RELEASE_0_3_0.resolve("feed.recording"), 158, 200);
    assertEquals("demo", Credentials.load(RELEASE_0_3_0.resolve("demo.credentials")).firm());
    Path file = Files.copy(RELEASE_0_3_0.resolve("cluster.toml"), directory.resolve("0.3.0.toml"));
    replaceText(file, "(?m)^# (\\w+ = )", "$1");
    assertEquals(5, SettingsTables.loadCluster(file).getNodes().size());
  }

  @Test
  void refusesFutureLogRecordWithoutChangingMetadata() throws IOException {
    Path metadata = directory.resolve("log/metadata");
    byte[] expectedMetadata = Files.readAllBytes(metadata);
    Path segment = directory.resolve("log").resolve(LogFiles.getSegmentName(1));
    int secondOffset = new RecordView(ByteBuffer.wrap(Files.readAllBytes(segment))).getLength();
    writeFutureLogVersion(segment, secondOffset, RecordView.HEADER_LENGTH);

    assertRefusesFutureVersion(this::recoverLog);
    assertRefusesFutureVersion(() -> OrderVerifier.verifyHistory(directory.resolve("log"), 1));
    assertArrayEquals(expectedMetadata, Files.readAllBytes(metadata));
  }

  @ParameterizedTest
  @ValueSource(strings = {"metadata", "odd.snapshot", "retention"})
  void refusesFutureLogFile(String name) throws IOException {
    Path file = directory.resolve("log").resolve(name);
    writeFutureLogVersion(file, 0, (int) Files.size(file));

    assertRefusesFutureVersion(
        () -> {
          recoverLog();
          LogFiles.loadFirstRetainedNumber(new FileDisk(directory.resolve("log")));
        });
  }

  /** An export directory holds complete segments and nothing else. */
  @Test
  void opensExportAndRefusesFutureVersion() throws IOException {
    Path export = Files.createDirectory(directory.resolve("export"));
    String name = LogFiles.getSegmentName(0);
    Path segment = Files.copy(directory.resolve("log").resolve(name), export.resolve(name));
    assertVerifies(export, 33, 103);

    writeFutureLogVersion(segment, 0, RecordView.HEADER_LENGTH);
    assertRefusesFutureVersion(() -> OrderVerifier.verifyHistory(export, 1));
  }

  @Test
  void opensRecordingAndRefusesFutureVersion() throws IOException {
    Path file = directory.resolve("feed.recording");
    assertVerifies(file, 1, 9);

    writeFutureVersion(file, 8);
    assertRefusesFutureVersion(() -> OrderVerifier.verifyHistory(file, 1));
  }

  @Test
  void opensDeliveryRecordAndRefusesFutureVersion() throws IOException {
    Path record = DeliveryRecordReader.getDirectory(directory);
    List<Event> events = new ArrayList<>();
    DeliveryRecordReader.readEvents(record, events::add);
    assertEquals(
        new Event(Kind.REPORT, 0, "", -1, -1, 1799244507135298134L, 0, 0, 0), events.getFirst());
    assertEquals(174, events.size());
    assertEquals(
        List.of(
            new Event(
                Kind.LATE,
                0,
                "",
                1,
                1,
                1799244508645152674L,
                1799244508630423338L,
                15168228,
                438892),
            new Event(Kind.REPLAY, 0, "", 1, 1, 1799244524849588248L, 0, 0, 0)),
        events.stream().filter(event -> event.kind() != Kind.REPORT).toList());

    writeFutureVersion(record.resolve("000000000001.deliveries"), 10);
    assertRefusesFutureVersion(() -> DeliveryRecordReader.readEvents(record, events::add));
  }

  @Test
  void opensDeliveryRecordOfVersion2() throws IOException {
    List<Event> events = new ArrayList<>();

    DeliveryRecordReader.readEvents(DeliveryRecordReader.getDirectory(RELEASE_0_3_0), events::add);

    assertEquals(65, events.size());
    assertEquals(
        new Event(Kind.REPORT, 0, "acme", 5, 5, 1799450756555329589L, 0, 1637184, 0),
        events.get(55));
    assertEquals(
        List.of(
            new Event(Kind.REPLAY, 0, "acme", 1, 1, 1799450752412079495L, 0, 0, 0),
            new Event(Kind.REPLAY, 0, "acme", 2, 3, 1799450752412835910L, 0, 0, 0),
            new Event(
                Kind.ON_TIME, 0, "acme", 4, 4, 1799450756516936993L, 1799450756516928633L, 8360, 0),
            new Event(
                Kind.ON_TIME,
                0,
                "acme",
                5,
                5,
                1799450756519518412L,
                1799450756519503374L,
                15038,
                0)),
        events.stream().filter(event -> event.kind() != Kind.REPORT).toList());
  }

  @Test
  void opensClusterFileWithEverySettingAndRefusesFutureVersion() throws IOException {
    Path file = directory.resolve("cluster.toml");
    replaceText(file, "(?m)^# (\\w+ = )", "$1");
    var cluster = SettingsTables.loadCluster(file);
    assertEquals(9, cluster.getNodes().size());
    assertEquals(
        Duration.ofDays(30).toNanos(), cluster.getSettings(LogSettings.DEFAULTS).retentionAgeNs());

    replaceText(file, "version = 1", "version = " + FUTURE_VERSION);
    assertRefusesFutureVersion(() -> SettingsTables.loadCluster(file));
  }

  @Test
  void opensCredentialsAndRefusesFutureVersion() throws IOException {
    Path file = directory.resolve("demo.credentials");
    Credentials credentials = Credentials.load(file);
    assertEquals("demo", credentials.firm());
    assertEquals(List.of(0, 1), credentials.gatewayIds());

    replaceText(file, "version=1", "version=" + FUTURE_VERSION);
    assertRefusesFutureVersion(() -> Credentials.load(file));
  }

  private Metadata recoverLog() {
    return LogLoader.recoverLog(
            new FileDisk(directory.resolve("log")), new LogTail(LogFiles.SEGMENT_LENGTH, () -> 0))
        .metadata();
  }

  private static void assertVerifies(Path source, long expectedBatchCount, long expectedOrderCount)
      throws IOException {
    OrderVerifier.Result result = OrderVerifier.verifyHistory(source, 1);
    assertEquals(Optional.empty(), result.difference());
    assertEquals(expectedBatchCount, result.batchCount());
    assertEquals(expectedOrderCount, result.orderCount());
  }

  private static void assertRefusesFutureVersion(Executable reader) {
    String message = String.valueOf(assertThrows(Exception.class, reader).getMessage());
    assertTrue(message.matches(".*version.* " + FUTURE_VERSION + "\\b.*"), message);
  }

  private static void writeFutureVersion(Path file, int offset) throws IOException {
    byte[] content = Files.readAllBytes(file);
    content[offset] = FUTURE_VERSION;
    Files.write(file, content);
  }

  /** Changes a block that starts with the checksum of its rest, followed by the version. */
  private static void writeFutureLogVersion(Path file, int offset, int length) throws IOException {
    byte[] content = Files.readAllBytes(file);
    content[offset + LOG_VERSION_OFFSET] = FUTURE_VERSION;
    var checksum = new CRC32C();
    checksum.update(content, offset + Integer.BYTES, length - Integer.BYTES);
    ByteBuffer.wrap(content).order(LITTLE_ENDIAN).putInt(offset, (int) checksum.getValue());
    Files.write(file, content);
  }

  private static void replaceText(Path file, String regex, String replacement) throws IOException {
    Files.writeString(file, Files.readString(file).replaceAll(regex, replacement));
  }
}
