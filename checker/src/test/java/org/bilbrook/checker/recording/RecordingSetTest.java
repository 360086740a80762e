package org.bilbrook.checker.recording;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.EOFException;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.checker.DeliveryEvent;
import org.bilbrook.checker.DeliveryRecorder;
import org.bilbrook.checker.FeedRecorder;
import org.bilbrook.checker.GatewayRecorder;
import org.bilbrook.checker.RunRecorder;
import org.bilbrook.protocol.RefusalReason;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecordingSetTest {
  @TempDir private Path directory;
  private long nowNs;

  @Test
  void replaysEveryEventInTimeOrder() throws Exception {
    var expected = new CallLog();
    recordEvents(expected);
    var actual = new CallLog();

    RecordingSet.replayRecordings(recordFiles(), actual);

    assertEquals(expected.calls, actual.calls);
  }

  @Test
  void rejectsATruncatedRecording() throws Exception {
    Path feedFile = recordFiles().getFirst();
    Files.write(feedFile, Arrays.copyOf(Files.readAllBytes(feedFile), 1_000));

    assertThrows(
        EOFException.class, () -> RecordingSet.replayRecordings(List.of(feedFile), new CallLog()));
  }

  @Test
  void defersEveryEventUntilTheEnd() throws Exception {
    var expected = new CallLog();
    recordEvents(expected);
    var actual = new CallLog();

    try (var recording = new DeferredRecording(() -> nowNs += 1_000_000, 1 << 30, 0)) {
      recording.startReplay(actual, Long.MAX_VALUE);
      recordEvents(recording.getRecorder());

      assertEquals(List.of(), actual.calls);
      assertFalse(recording.finish());
    }
    assertEquals(expected.groupByRecording(), actual.groupByRecording());
  }

  /** The events exceed the capacity of every queue, so the test ends only if they are replayed. */
  @Test
  void replaysTheOldestEventsAboveTheMemoryLimit() throws Exception {
    var batch = new UnsafeBuffer(new byte[200_000]);
    long batchCount = 2_000;
    List<Long> digests = new ArrayList<>();
    var target =
        new CallLog() {
          @Override
          public FeedRecorder getFeedRecorder() {
            return (_, _, _, digest) -> digests.add(digest);
          }
        };

    try (var recording = new DeferredRecording(() -> 0, DeferredRecording.CHUNK_LENGTH, 0)) {
      recording.startReplay(target, Long.MAX_VALUE);
      for (long digest = 0; digest < batchCount; digest++) {
        recording.getRecorder().getFeedRecorder().onBatch(batch, 0, batch.capacity(), digest);
      }

      assertTrue(recording.finish());
    }
    assertEquals(LongStream.range(0, batchCount).boxed().toList(), digests);
  }

  @Test
  void replaysEventsAfterTheDelayFarBelowTheMemoryLimit() throws Exception {
    var clockNs = new AtomicLong();
    var firstDigest = new CompletableFuture<Long>();
    var target =
        new CallLog() {
          @Override
          public FeedRecorder getFeedRecorder() {
            return (_, _, _, digest) -> firstDigest.complete(digest);
          }
        };
    var batch = new UnsafeBuffer(new byte[200_000]);

    try (var recording = new DeferredRecording(() -> clockNs.addAndGet(1000), 1 << 30, 1 << 24)) {
      recording.startReplay(target, 10_000);
      for (long digest = 7; digest < 10; digest++) {
        recording.getRecorder().getFeedRecorder().onBatch(batch, 0, batch.capacity(), digest);
      }

      assertEquals(7, firstDigest.get(1, TimeUnit.MINUTES));
      assertFalse(recording.finish());
    }
  }

  @Test
  void reportsAFailureOfTheDeferredReplay() throws Exception {
    var failure = new IllegalStateException("planted");
    var target =
        new CallLog() {
          @Override
          public FeedRecorder getFeedRecorder() {
            throw failure;
          }
        };

    try (var recording = new DeferredRecording(() -> 0, DeferredRecording.CHUNK_LENGTH, 0)) {
      recording.startReplay(target, Long.MAX_VALUE);
      recordEvents(recording.getRecorder());

      assertEquals(failure, assertThrows(IOException.class, recording::finish).getCause());
    }
  }

  private List<Path> recordFiles() throws IOException, InterruptedException {
    try (var recordings = new RecordingSet(directory, () -> nowNs += 1_000_000, true)) {
      recordEvents(recordings);
      return recordings.finish();
    }
  }

  /** The batches add up to several blocks. Each flush marks the time of the events after it. */
  private static void recordEvents(RunRecorder recorder) {
    var random = new SplittableRandom(1);
    GatewayRecorder gateways = recorder.createGatewayRecorder();
    DeliveryRecorder deliveries = recorder.createDeliveryRecorder();
    for (int count = 0; count < 100; count++) {
      int id = random.nextInt(600);
      long time = random.nextLong();
      gateways.flush();
      gateways.onSubmitted(id, count, count + 1, 24, time, time - 7, -5, Long.MAX_VALUE, -1);
      gateways.onNotSubmitted(id, time);
      gateways.onAcknowledged(id, count, random.nextLong(), 9, time);
      gateways.onRefused(id, count, RefusalReason.WINDOW_CLOSED.name(), time);
      gateways.onFlagChanged(id, count % 2 == 0, time);
      gateways.onAvailabilityChanged(id, count % 3 == 0, time);
      gateways.onRestarted(id, count, time);
      gateways.onIngressChanged(id, -count, time);
      byte[] batch = new byte[random.nextInt(10_000, 300_000)];
      random.nextBytes(batch);
      recorder.getFeedRecorder().onBatch(new UnsafeBuffer(batch), 3, batch.length - 3, time);
      deliveries.flush();

      var event = new DeliveryEvent();
      event.participantIndex = id;
      event.batchNumber = count;
      event.firstSequence = 5;
      event.recordCount = 6;
      event.digest = random.nextLong();
      event.isLate = count % 2 == 0;
      event.releaseTimeNs = time;
      event.pathCompensationNs = 7;
      event.relayClockBoundNs = 8;
      event.firstPairProbabilityPpb = 9;
      event.timeNs = time + 1;
      deliveries.onDelivered(event);
    }
  }

  private static class CallLog implements RunRecorder {
    final List<String> calls = new ArrayList<>();

    @Override
    public GatewayRecorder createGatewayRecorder() {
      return createProxy(GatewayRecorder.class);
    }

    @Override
    public DeliveryRecorder createDeliveryRecorder() {
      return createProxy(DeliveryRecorder.class);
    }

    @Override
    public FeedRecorder getFeedRecorder() {
      return (buffer, offset, length, digest) -> {
        byte[] bytes = new byte[length];
        buffer.getBytes(offset, bytes);
        calls.add("onBatch " + Arrays.hashCode(bytes) + " " + digest);
      };
    }

    Map<String, List<String>> groupByRecording() {
      return calls.stream()
          .collect(
              Collectors.groupingBy(
                  call ->
                      call.startsWith("onBatch")
                          ? "feed"
                          : call.startsWith("onDelivered") ? "deliveries" : "gateways"));
    }

    private <T> T createProxy(Class<T> type) {
      var mapper = new ObjectMapper();
      return type.cast(
          Proxy.newProxyInstance(
              type.getClassLoader(),
              new Class<?>[] {type},
              (_, method, arguments) -> {
                if (arguments != null) {
                  calls.add(method.getName() + mapper.valueToTree(arguments));
                }
                return null;
              }));
    }
  }
}
