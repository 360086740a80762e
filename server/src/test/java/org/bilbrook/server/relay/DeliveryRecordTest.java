package org.bilbrook.server.relay;

import static org.bilbrook.transport.ParserFuzzer.fuzzParser;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.agrona.concurrent.Agent;
import org.bilbrook.client.participant.ParticipantSettings;
import org.bilbrook.protocol.FormatException;
import org.bilbrook.server.node.NodeContext;
import org.bilbrook.server.node.NodeRuntime;
import org.bilbrook.server.node.admin.Firm;
import org.bilbrook.server.node.admin.FirmRegistry;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.time.HostMarketClock;
import org.bilbrook.server.relay.DeliveryRecordReader.Event;
import org.bilbrook.server.relay.DeliveryRecordReader.Kind;
import org.bilbrook.server.relay.RecordingParticipant.Received;
import org.bilbrook.server.setup.LocalTopology;
import org.bilbrook.server.setup.PortAllocator;
import org.bilbrook.transport.NioNetwork;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeliveryRecordTest {
  @TempDir Path directory;

  private List<Event> readEvents() throws IOException {
    List<Event> events = new ArrayList<>();
    DeliveryRecordReader.readEvents(directory, events::add);
    return events;
  }

  private FirmRegistry registry = FirmRegistry.NOT_LOADED;

  @Test
  void recordsWhoGotWhatWhen() throws IOException {
    var tree =
        new SimulatedTree(
            1, directory.resolve("cluster"), LocalTopology.createDefault().withRelays(1, 1));
    tree.addLiveParticipants(1);
    tree.runBatches(50);
    tree.addParticipant(tree.addFirm(), ParticipantSettings.createDefault().withStartSequence(1));
    tree.simulation.runFor(200 * SimulatedTree.MILLISECOND_NS);

    new DeliveryRecordWriter(
            directory, 1 << 20, tree.recordersByRelay.get("relay-1"), () -> registry, () -> 0)
        .onClose();

    List<Event> events = readEvents();
    List<Event> keys = events.stream().filter(event -> event.kind() == Kind.ON_TIME).toList();
    assertEquals(50, keys.size());
    for (Event key : keys) {
      Received received = tree.participants.getFirst().getDelivery(key.firstBatchNumber());
      assertEquals(received.releaseTimeNs(), key.releaseTimeNs());
      assertEquals(received.compensationNs(), key.pathCompensationNs());
      assertTrue(key.timeNs() < received.timeNs() && key.lagNs() >= 0, key::toString);
    }
    List<String> others =
        events.stream()
            .map(
                e ->
                    e.kind()
                        + " "
                        + e.firmId()
                        + " "
                        + e.firstBatchNumber()
                        + "-"
                        + e.lastBatchNumber())
            .toList();
    assertTrue(others.contains("REPORT 0 50-50"), others::toString);
    assertArrayEquals(
        LongStream.rangeClosed(1, 50).toArray(),
        events.stream()
            .filter(e -> e.kind() == Kind.REPLAY && e.firmId() == 1)
            .flatMapToLong(e -> LongStream.rangeClosed(e.firstBatchNumber(), e.lastBatchNumber()))
            .toArray());
  }

  @Test
  void recordsKeysOfSendWindowThatShutdownInterrupts() throws IOException {
    var tree =
        new SimulatedTree(
            1, directory.resolve("cluster"), LocalTopology.createDefault().withRelays(1, 1));
    int participantCount = 20;
    tree.addLiveParticipants(participantCount);
    RelayWorker worker = tree.firstWorkerByRelay.get("relay-1");
    AtomicLong keyCount = worker.getContext().deliveryCount;
    tree.commitBatch(tree.proposeBatch());
    tree.simulation.runUntil(() -> keyCount.get() > 0, 100 * SimulatedTree.MILLISECOND_NS);
    assertTrue(keyCount.get() < participantCount, "the send window has ended");

    worker.onClose();
    new DeliveryRecordWriter(
            directory, 1 << 20, tree.recordersByRelay.get("relay-1"), () -> registry, () -> 0)
        .onClose();

    assertEquals(
        keyCount.get(), readEvents().stream().filter(event -> event.kind() != Kind.REPORT).count());
  }

  @Test
  void shutdownWritesLastEntryOfWorker() throws IOException {
    try (var ports = new PortAllocator()) {
      ClusterConfig cluster =
          LocalTopology.createDefault().withRelays(1, 1).initializeCluster(directory, ports);
      NodeConfig relay = cluster.getNode("relay-1");
      directory = DeliveryRecordReader.getDirectory(relay.dataDirectory());
      try (var runtime =
          new NodeRuntime(cluster, relay, false, NioNetwork::new, Assertions::fail)) {
        runtime.setMarketClock(new HostMarketClock(System::nanoTime, 0));
        RelayService.start(createContextThatRecordsAtShutdown(runtime));
      }
    }

    assertEquals(List.of(Kind.REPLAY), readEvents().stream().map(Event::kind).toList());
  }

  /** Wraps {@code runtime} so that a worker's thread records a replay as its last action. */
  private static NodeContext createContextThatRecordsAtShutdown(NodeRuntime runtime) {
    InvocationHandler handler =
        (_, method, arguments) -> {
          if (method.getName().equals("startEventLoop")
              && ((List<?>) arguments[3]).getFirst() instanceof RelayWorker worker) {
            arguments[3] = List.of(worker, new ShutdownReplayAgent(worker.getContext().recorder));
          }
          return method.invoke(runtime, arguments);
        };
    return (NodeContext)
        Proxy.newProxyInstance(
            NodeContext.class.getClassLoader(), new Class<?>[] {NodeContext.class}, handler);
  }

  private record ShutdownReplayAgent(DeliveryRecorder recorder) implements Agent {
    @Override
    public int doWork() {
      return 0;
    }

    @Override
    public void onClose() {
      recorder.recordReplay(0, 1, 1, 0);
    }

    @Override
    public String roleName() {
      return "shutdown-replay";
    }
  }

  @Test
  void recordsBatchThatIsSentForItsModel() throws IOException {
    var tree =
        new SimulatedTree(
            1, directory.resolve("cluster"), LocalTopology.createDefault().withRelays(1, 1));
    tree.runBatches(50);
    tree.simulation.runFor(100 * SimulatedTree.MILLISECOND_NS);
    tree.addLiveParticipants(1);

    new DeliveryRecordWriter(
            directory, 1 << 20, tree.recordersByRelay.get("relay-1"), () -> registry, () -> 0)
        .onClose();

    assertEquals(
        List.of("1-1"),
        readEvents().stream()
            .filter(event -> event.kind() == Kind.REPLAY)
            .map(event -> event.firstBatchNumber() + "-" + event.lastBatchNumber())
            .toList());
  }

  @Test
  void readsEmptyRecordOfRelayWithoutParticipants() throws IOException {
    directory = DeliveryRecordReader.getDirectory(directory.resolve("relay"));
    new DeliveryRecordWriter(directory, 4000, List.of(), () -> registry, () -> 0).onStart();

    assertEquals(List.of(), readEvents());
  }

  @Test
  void reportsUnusableDirectoryUntilItIsRepaired() throws IOException {
    Path obstacle = Files.createFile(directory.resolve("relay"));
    var nowNs = new AtomicLong();
    var writer =
        new DeliveryRecordWriter(
            DeliveryRecordReader.getDirectory(obstacle),
            4000,
            List.of(),
            () -> registry,
            nowNs::get);
    writer.onStart();
    writer.doWork();
    assertTrue(writer.isFailing());

    Files.delete(obstacle);
    nowNs.addAndGet(SimulatedTree.SECOND_NS);
    writer.doWork();

    assertFalse(writer.isFailing());
  }

  @Test
  void marksBatchesOfFailedWritesUntilTheirSegmentIsDeleted() throws IOException {
    Path obstacle = Files.createFile(directory.resolve("relay"));
    directory = DeliveryRecordReader.getDirectory(obstacle);
    var recorder = new DeliveryRecorder();
    var nowNs = new AtomicLong();
    var writer =
        new DeliveryRecordWriter(directory, 4000, List.of(recorder), () -> registry, nowNs::get);

    for (int batchNumber = 1; batchNumber <= 500; batchNumber++) {
      if (batchNumber == 4) {
        Files.delete(obstacle);
      } else if (batchNumber == 10) {
        assertEquals(List.of(new DeliveryGap(1, 3)), DeliveryGap.listGaps(directory));
        assertEquals(4, readEvents().getFirst().firstBatchNumber());
      }
      recorder.recordReplay(7, batchNumber, 1, 0);
      nowNs.addAndGet(SimulatedTree.SECOND_NS);
      writer.doWork();
    }
    writer.onClose();

    assertEquals(3, writer.getLostCount());
    assertEquals(List.of(), DeliveryGap.listGaps(directory));
  }

  @Test
  void marksBatchesThatFullQueueHasDropped() throws IOException {
    var recorder = new DeliveryRecorder();
    var writer =
        new DeliveryRecordWriter(directory, 1 << 30, List.of(recorder), () -> registry, () -> 0);
    long batchNumber = 0;
    while (recorder.getDroppedCount() < 5) {
      recorder.recordReplay(7, ++batchNumber, 1, 0);
    }

    writer.onClose();

    assertEquals(batchNumber - 5, readEvents().getLast().lastBatchNumber());
    assertEquals(
        List.of(new DeliveryGap(batchNumber - 4, batchNumber)), DeliveryGap.listGaps(directory));
  }

  @Test
  void namesBatchesAroundCrashButNotAroundCleanStop() throws IOException {
    startWriterWithKey(10).onClose();
    DeliveryRecordWriter crashed = startWriterWithKey(20);
    crashed.doWork();
    assertEquals(List.of(), DeliveryCrashMarker.listPossibleGaps(directory));

    DeliveryRecordWriter restarted = startWriterWithKey(900);
    assertEquals(
        List.of(new DeliveryGap(21, Long.MAX_VALUE)),
        DeliveryCrashMarker.listPossibleGaps(directory));
    restarted.onClose();

    assertEquals(
        List.of(new DeliveryGap(21, 899)), DeliveryCrashMarker.listPossibleGaps(directory));
    crashed.onClose();
  }

  @Test
  void namesBatchesAfterCrashIfRestoreHasLoweredBatchNumbers() throws IOException {
    DeliveryRecordWriter crashed = startWriterWithKey(20);
    crashed.doWork();

    startWriterWithKey(15).onClose();

    assertEquals(
        List.of(new DeliveryGap(21, Long.MAX_VALUE), new DeliveryGap(1, 14)),
        DeliveryCrashMarker.listPossibleGaps(directory));
    crashed.onClose();
  }

  @Test
  void namesBatchesAroundCrashOfRelayThatRanThroughRecovery() throws IOException {
    DeliveryRecordWriter crashed = startWriterWithKey(900, 20);
    crashed.doWork();

    startWriterWithKey(1000).onClose();

    assertEquals(
        List.of(new DeliveryGap(21, 999)), DeliveryCrashMarker.listPossibleGaps(directory));
    crashed.onClose();
  }

  /** A relay of 0.4.0 writes segments, and ignores the markers. */
  @Test
  void namesBatchesAroundCrashThatPrecedesDowngrade(@TempDir Path otherDirectory)
      throws IOException {
    DeliveryRecordWriter crashed = startWriterWithKey(20);
    crashed.doWork();
    startWriterWithKey(otherDirectory, 900, 950).onClose();
    Files.copy(
        DeliveryRecordReader.getSegment(otherDirectory, 1),
        DeliveryRecordReader.getSegment(directory, 2));
    List<DeliveryGap> expectedGaps = List.of(new DeliveryGap(21, 899));
    assertEquals(expectedGaps, DeliveryCrashMarker.listPossibleGaps(directory));

    startWriterWithKey(2000).onClose();

    assertEquals(expectedGaps, DeliveryCrashMarker.listPossibleGaps(directory));
    crashed.onClose();
  }

  private DeliveryRecordWriter startWriterWithKey(long... batchNumbers) {
    return startWriterWithKey(directory, batchNumbers);
  }

  private DeliveryRecordWriter startWriterWithKey(Path recordDirectory, long... batchNumbers) {
    var recorder = new DeliveryRecorder();
    var writer =
        new DeliveryRecordWriter(
            recordDirectory, 1 << 30, List.of(recorder), () -> registry, () -> 0);
    writer.onStart();
    for (long batchNumber : batchNumbers) {
      recorder.startBatch(batchNumber, 1);
      recorder.addDelivery(7, 0, 0, false);
      recorder.finishBatch();
    }
    return writer;
  }

  @Test
  void syncsEachWriteAndNewSegmentName(@TempDir Path temporaryDirectory) throws IOException {
    var recorder = new DeliveryRecorder();
    var writer =
        new DeliveryRecordWriter(directory, 4000, List.of(recorder), () -> registry, () -> 0);
    recorder.recordReplay(7, 1, 1, 0);
    Path eventFile = temporaryDirectory.resolve("events.jfr");
    try (var recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      writer.doWork();
      recording.dump(eventFile);
    }
    writer.onClose();

    List<Path> syncedPaths =
        RecordingFile.readAllEvents(eventFile).stream()
            .map(event -> Path.of(event.getString("path")))
            .toList();
    assertTrue(
        syncedPaths.containsAll(
            List.of(
                directory.getParent(), directory, DeliveryRecordReader.getSegment(directory, 1))),
        syncedPaths::toString);
  }

  @Test
  void deletesOldestSegmentsAndSkipsTornEntry() throws IOException {
    var recorder = new DeliveryRecorder();
    long[] nowNs = {0};
    var writer =
        new DeliveryRecordWriter(
            directory, 4000, List.of(recorder), () -> registry, () -> nowNs[0]);
    for (int i = 1; i <= 500; i++) {
      recorder.recordReplay(7, i, 1, 0);
      nowNs[0] += SimulatedTree.SECOND_NS;
      writer.doWork();
    }
    writer.onClose();
    Files.write(
        DeliveryRecordReader.listSegments(directory).getLast(),
        new byte[] {36, 0, 0, 0, 1},
        StandardOpenOption.APPEND);

    List<Event> events = readEvents();

    // Two segments of 18 writes, each 56 bytes with its checksum, and the last 14 writes.
    assertEquals(50, events.size());
    assertEquals(500, events.getLast().firstBatchNumber());
  }

  @Test
  void everySegmentNamesFirmThatHeldEachIdAtTheTime() throws IOException {
    var recorder = new DeliveryRecorder();
    long[] nowNs = {0};
    var writer =
        new DeliveryRecordWriter(
            directory, 4000, List.of(recorder), () -> registry, () -> nowNs[0]);
    for (int batchNumber = 1; batchNumber <= 500; batchNumber++) {
      registry = createRegistry(batchNumber < 470 ? "beta" : "gamma");
      recorder.recordReplay(0, batchNumber, 1, 0);
      nowNs[0] += SimulatedTree.SECOND_NS;
      writer.doWork();
    }
    writer.onClose();

    List<Event> events = readEvents();

    assertTrue(
        events.getFirst().firstBatchNumber() > 1 && events.getFirst().firstBatchNumber() < 470);
    for (Event event : events) {
      // The previous firm's sessions end, and are recorded, as the registry changes.
      assertEquals(event.firstBatchNumber() <= 470 ? "beta" : "gamma", event.firmName());
    }
  }

  @Test
  void reportsEveryFlippedBitAndAcceptsEveryTornEnd() throws IOException {
    registry = createRegistry("beta");
    var recorder = new DeliveryRecorder();
    var writer =
        new DeliveryRecordWriter(directory, 4000, List.of(recorder), () -> registry, () -> 0);
    recorder.startBatch(1, 1000);
    recorder.addDelivery(0, 5, 6, false);
    recorder.finishBatch();
    writer.doWork();
    recorder.recordProgress(0, 2, 7, 2000);
    recorder.recordReplay(0, 1, 1, 3000);
    writer.onClose();
    Path segment = DeliveryRecordReader.getSegment(directory, 1);
    byte[] content = Files.readAllBytes(segment);
    List<Event> expected = readEvents();
    assertEquals(3, expected.size());

    for (int bitIndex = 0; bitIndex < content.length * Byte.SIZE; bitIndex++) {
      byte[] damaged = content.clone();
      damaged[bitIndex / Byte.SIZE] ^= (byte) (1 << (bitIndex % Byte.SIZE));
      Files.write(segment, damaged);
      assertThrows(FormatException.class, this::readEvents, "bit " + bitIndex);
    }
    for (int length = 0; length < content.length; length++) {
      Files.write(segment, Arrays.copyOf(content, length));
      List<Event> events = readEvents();
      assertEquals(expected.subList(0, events.size()), events);
    }
    Files.write(segment, Arrays.copyOf(content, 4096));
    assertEquals(expected, readEvents());
  }

  @Test
  void skipsLastWriteThatEndsInZeroSectors() throws IOException {
    var recorder = new DeliveryRecorder();
    var writer =
        new DeliveryRecordWriter(directory, 1 << 20, List.of(recorder), () -> registry, () -> 0);
    recorder.recordReplay(7, 1, 1, 3000);
    writer.doWork();
    List<Event> expected = readEvents();
    for (int batchNumber = 2; batchNumber < 300; batchNumber++) {
      recorder.startBatch(batchNumber, 1000);
      for (int index = 0; index < batchNumber % 9; index++) {
        recorder.addDelivery(7, 5, 6, true);
      }
      recorder.finishBatch();
    }
    writer.onClose();
    Path segment = DeliveryRecordReader.getSegment(directory, 1);
    byte[] content = Files.readAllBytes(segment);

    for (int offset = 512; offset < content.length; offset += 512) {
      Files.write(segment, Arrays.copyOf(Arrays.copyOf(content, offset), content.length));
      assertEquals(expected, readEvents(), "offset " + offset);
    }
  }

  @Test
  void readsMutatedSegment() throws IOException {
    registry = createRegistry("beta");
    var tree =
        new SimulatedTree(
            1, directory.resolve("cluster"), LocalTopology.createDefault().withRelays(1, 1));
    tree.addLiveParticipants(2);
    tree.runBatches(3);
    tree.addParticipant(tree.addFirm(), ParticipantSettings.createDefault().withStartSequence(1));
    tree.awaitLive();
    new DeliveryRecordWriter(
            directory, 1 << 20, tree.recordersByRelay.get("relay-1"), () -> registry, () -> 0)
        .onClose();
    Path segment = DeliveryRecordReader.listSegments(directory).getFirst();

    fuzzParser(
        Files.readAllBytes(segment),
        bytes -> {
          Files.write(segment, bytes);
          readEvents();
        },
        FormatException.class);
  }

  private static FirmRegistry createRegistry(String firmName) {
    return new FirmRegistry(1, List.of(new Firm(0, firmName, "", Set.of(), List.of())));
  }
}
