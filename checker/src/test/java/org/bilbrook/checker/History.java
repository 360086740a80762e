package org.bilbrook.checker;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.checker.report.Report;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.protocol.BatchWriter;
import org.bilbrook.protocol.GatewayModel;
import org.bilbrook.protocol.Model;
import org.jspecify.annotations.Nullable;

/** A run that keeps every promise until a test edits it, and its replay into the checker. */
final class History {
  static final long US = 1_000;
  static final long MS = 1_000_000;
  static final long SECOND = 1_000_000_000;
  static final long START_NS = 1_800_000_000 * SECOND;
  static final int GATEWAY_COUNT = 4;
  static final int PARTICIPANT_COUNT = 3;
  static final RunDescription.Gateway HEALTHY_GATEWAY =
      new RunDescription.Gateway(
          true, false, RunDescription.NEVER, RunDescription.NEVER, List.of());

  static final RunDescription.Settings SETTINGS = new RunDescription.Settings(2 * MS, 5 * MS);

  enum Outcome {
    ACKNOWLEDGED,
    REFUSED,
    NONE
  }

  static final class Order {
    int gatewayId;
    long gatewaySequence;
    int payloadLength;
    int raceId = GatewayRecorder.NO_RACE;
    long trueTimeNs;
    long stampNs;
    long meanErrorNs;
    long reportedBoundNs = 20 * US;
    long correctedNs;
    int declaredBoundNs = 30_000;
    Outcome outcome = Outcome.ACKNOWLEDGED;
    long outcomeTimeNs;
    long sequence;
    long acknowledgedSequenceError;
    int acknowledgedBoundErrorNs;
    boolean isPayloadCorrupt;

    /** Replaces the first eight bytes of the payload unless it is 0. */
    long payloadPrefix;
  }

  static final class Delivery {
    long timeNs;
    boolean isLate;
    boolean isReplay;
    long digestError;
    int clockBoundNs = 50_000;
    int pathCompensationNs;
    int probabilityPpb = DeliveryEvent.NO_PROBABILITY;
    int copyCount = 1;
  }

  static final class Batch {
    final List<Order> orders = new ArrayList<>();
    final Delivery[] deliveries = new Delivery[PARTICIPANT_COUNT];
    long releaseTimeNs;
    int resultCount;
    long epoch = 7;
    long previousHashError;

    long sequenceError;
    long modelVersionError;
    @Nullable Model model;
    @Nullable Long baseTimeNs;
  }

  final List<RunDescription.Gateway> gateways =
      new ArrayList<>(Collections.nCopies(GATEWAY_COUNT, HEALTHY_GATEWAY));
  final List<RunDescription.Participant> participants =
      new ArrayList<>(
          Collections.nCopies(PARTICIPANT_COUNT, new RunDescription.Participant(true, List.of())));
  final List<RunDescription.Fault> faults = new ArrayList<>();
  final List<Order> orders = new ArrayList<>();
  final List<Batch> batches = new ArrayList<>();
  Model firstModel = createModel(500_000, Map.of());
  Consumer<GatewayRecorder> eventsBeforeOrders = _ -> {};
  Consumer<GatewayRecorder> eventsAfterOrders = _ -> {};
  int payloadLength = 24;
  long timeUncertaintyNs;
  long hiddenMarketOffsetNs;
  @Nullable ExactChecks exactChecks;
  @Nullable Path sampleFile;

  final NavigableMap<Long, Long> marketTimeLeadsNs = new TreeMap<>();
  boolean isOverloadAllowed;
  boolean isSpeedJudged = true;
  boolean hasOneParticipantThread;
  String refusalReason = "WINDOW_CLOSED";
  final List<HostDelay> hostDelays = new ArrayList<>();
  private final long[] nextGatewaySequences = new long[GATEWAY_COUNT];

  /** Returns an entry whose residual is uniform within 16 µs of {@code centerNs}. */
  static GatewayModel createEntry(int centerNs, int flags, int penaltyNs) {
    var knotsNs = new int[GatewayModel.KNOT_COUNT];
    Arrays.setAll(knotsNs, i -> centerNs + (i - 16) * 1_000);
    return new GatewayModel(flags, 0, penaltyNs, knotsNs);
  }

  static RunDescription.Gateway createGateway(
      RunDescription.Gateway.Role role, boolean isThreaded, long rateLimit) {
    return new RunDescription.Gateway(
        true,
        false,
        RunDescription.NEVER,
        RunDescription.NEVER,
        List.of(),
        isThreaded,
        role,
        rateLimit);
  }

  static Model createModel(int thresholdPpm, Map<Integer, GatewayModel> entries) {
    return new Model(thresholdPpm, createEntry(0, 0, 0), entries);
  }

  /** Submits an order with an exact clock, {@code offsetNs} after the end of warm-up. */
  Order submitOrder(int gatewayId, long offsetNs) {
    var order = new Order();
    order.gatewayId = gatewayId;
    order.gatewaySequence = ++nextGatewaySequences[gatewayId];
    order.payloadLength = payloadLength;
    order.trueTimeNs = START_NS + offsetNs;
    order.stampNs = order.trueTimeNs;
    order.correctedNs = order.trueTimeNs;
    order.outcomeTimeNs = order.trueTimeNs + 3 * MS;
    orders.add(order);
    return order;
  }

  /** Releases a batch 2 ms after its latest order; participant i gets it 100 x i µs later. */
  Batch releaseBatch(Order... batchOrders) {
    var batch = new Batch();
    batch.orders.addAll(List.of(batchOrders));
    batch.releaseTimeNs =
        batch.orders.stream().mapToLong(order -> order.trueTimeNs).max().orElseThrow() + 2 * MS;
    for (int i = 0; i < PARTICIPANT_COUNT; i++) {
      batch.deliveries[i] = new Delivery();
      batch.deliveries[i].timeNs = batch.releaseTimeNs + i * 100L * US;
    }
    batch.orders.forEach(order -> order.outcomeTimeNs = batch.releaseTimeNs + 500 * US);
    batches.add(batch);
    return batch;
  }

  /** Adds batches 10 ms apart, each with two orders of every gateway, 100 µs apart. */
  History addRegularBatches(int batchCount, long offsetNs) {
    for (int i = 0; i < batchCount; i++) {
      long batchOffsetNs = offsetNs + i * 10L * MS;
      var batchOrders = new Order[2 * GATEWAY_COUNT];
      Arrays.setAll(
          batchOrders, j -> submitOrder(j % GATEWAY_COUNT, batchOffsetNs + j * 100L * US));
      releaseBatch(batchOrders);
    }
    return this;
  }

  /** Stalls the host for {@code share} of every 10 ms. */
  void stallHost(int startSecond, int endSecond, double share) {
    long startNs = START_NS + startSecond * SECOND;
    long endNs = START_NS + endSecond * SECOND;
    List<Stall> stalls = new ArrayList<>();
    for (long timeNs = startNs; timeNs < endNs; timeNs += 10 * MS) {
      stalls.add(new Stall(timeNs, timeNs + 10 * MS - 1, (long) (share * 10 * MS)));
    }
    hostDelays.add(
        new HostDelay(startNs, endNs, share, 0, List.of(HostDelay.Source.forHost("host", stalls))));
  }

  RunDescription describeRun() {
    return new RunDescription(
        "test",
        START_NS - SECOND,
        START_NS,
        START_NS + 10 * SECOND,
        gateways,
        participants,
        faults,
        SETTINGS,
        hiddenMarketOffsetNs == 0 ? 0 : RunDescription.UNKNOWN_OFFSET,
        timeUncertaintyNs,
        exactChecks);
  }

  Report checkHistory() {
    try (var checker = new PromiseChecker(describeRun(), sampleFile)) {
      checker.addHostDelays(hostDelays);
      checker.setSpeedJudged(isSpeedJudged);
      var recorders = new DeliveryRecorder[PARTICIPANT_COUNT];
      boolean isShared = hasOneParticipantThread || exactChecks != null;
      Arrays.setAll(
          recorders, i -> isShared && i > 0 ? recorders[0] : checker.createDeliveryRecorder());
      recordFeed(checker.getFeedRecorder(), recorders);
      recordGateways(checker.createGatewayRecorder());
      checker.setMarketTimeLeadsNs(marketTimeLeadsNs);
      checker.setOverloadAllowed(isOverloadAllowed);
      return checker.finish();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the violation counters that are not zero. */
  Map<String, Long> findViolations() {
    Map<String, Long> violations = new HashMap<>(checkHistory().violations());
    violations.values().removeIf(count -> count == 0);
    return violations;
  }

  private void recordGateways(GatewayRecorder recorder) {
    eventsBeforeOrders.accept(recorder);
    for (Order order : orders) {
      recorder.onSubmitted(
          order.gatewayId,
          order.gatewaySequence,
          order.gatewaySequence,
          order.payloadLength,
          order.trueTimeNs,
          order.stampNs,
          order.meanErrorNs,
          order.reportedBoundNs,
          order.raceId);
      if (order.outcome == Outcome.ACKNOWLEDGED) {
        recorder.onAcknowledged(
            order.gatewayId,
            order.gatewaySequence,
            order.sequence + order.acknowledgedSequenceError,
            order.declaredBoundNs + order.acknowledgedBoundErrorNs,
            order.outcomeTimeNs);
      } else if (order.outcome == Outcome.REFUSED) {
        recorder.onRefused(
            order.gatewayId, order.gatewaySequence, refusalReason, order.outcomeTimeNs);
      }
    }
    eventsAfterOrders.accept(recorder);
  }

  private void recordFeed(FeedRecorder feed, DeliveryRecorder[] recorders) {
    var buffer = new UnsafeBuffer(new byte[1 << 20]);
    var payload = new UnsafeBuffer(new byte[1024]);
    orders.forEach(order -> order.sequence = 0);
    long sequence = 1;
    long modelVersion = 0;
    long previousHash = 0;

    for (int number = 1; number <= batches.size(); number++) {
      Batch batch = batches.get(number - 1);
      Model model = number == 1 ? firstModel : batch.model;
      modelVersion = model == null ? modelVersion : number;
      sequence += batch.sequenceError;
      long firstSequence = sequence;
      BatchWriter writer =
          new BatchWriter()
              .startBatch(
                  buffer,
                  0,
                  number,
                  firstSequence,
                  modelVersion + batch.modelVersionError,
                  model == null ? new byte[0] : model.encode(),
                  requireNonNullElse(batch.baseTimeNs, batch.releaseTimeNs) + hiddenMarketOffsetNs,
                  0,
                  batch.orders.size() - batch.resultCount,
                  batch.resultCount);
      for (Order order : batch.orders) {
        order.sequence = order.sequence == 0 ? sequence : order.sequence;
        sequence++;
        long orderIndex = order.isPayloadCorrupt ? -1 : order.gatewaySequence;
        OrderPayloads.writePayload(order.gatewayId, orderIndex, payload, order.payloadLength);
        if (order.payloadPrefix != 0) {
          payload.putLong(0, order.payloadPrefix);
        }
        writer.addRecord(
            order.gatewayId,
            order.correctedNs + hiddenMarketOffsetNs,
            order.declaredBoundNs,
            payload,
            0,
            order.payloadLength);
      }
      BatchWriter.writeHistoryFields(
          buffer, 0, batch.epoch, previousHash + batch.previousHashError);
      previousHash = new BatchView().wrap(buffer, 0, writer.getLength()).computeHash();
      feed.onBatch(buffer, 0, writer.getLength(), number);
      recordDeliveries(recorders, batch, number, firstSequence);
    }
  }

  private void recordDeliveries(
      DeliveryRecorder[] recorders, Batch batch, long number, long firstSequence) {
    for (int i = PARTICIPANT_COUNT - 1; i >= 0; i--) {
      Delivery delivery = batch.deliveries[i];
      var event = new DeliveryEvent();
      event.participantIndex = i;
      event.batchNumber = number;
      event.firstSequence = firstSequence;
      event.recordCount = batch.orders.size();
      event.digest = number + delivery.digestError;
      event.isLate = delivery.isLate;
      event.releaseTimeNs = delivery.isReplay ? 0 : batch.releaseTimeNs + hiddenMarketOffsetNs;
      event.pathCompensationNs = delivery.pathCompensationNs;
      event.relayClockBoundNs = delivery.isReplay ? 0 : delivery.clockBoundNs;
      event.firstPairProbabilityPpb = delivery.probabilityPpb;
      event.timeNs = delivery.timeNs;
      for (int copy = 0; copy < delivery.copyCount; copy++) {
        recorders[i].onDelivered(event);
      }
    }
  }
}
