package org.bilbrook.server.simulation;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.checker.BatchDigest;
import org.bilbrook.checker.DeliveryEvent;
import org.bilbrook.checker.ExactChecks;
import org.bilbrook.checker.GatewayRecorder;
import org.bilbrook.checker.PromiseChecker;
import org.bilbrook.checker.RunDescription;
import org.bilbrook.client.participant.Delivery;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.protocol.MarketEvent;
import org.bilbrook.protocol.RefusalReason;

/**
 * Records the clients' events and the log's commits for the {@link PromiseChecker}. It compares
 * each event with the commits so far itself, since no client observes those. Violations are
 * collected instead of thrown, since the transport catches a handler's exceptions.
 */
final class FeedChecker {
  /** The bytes of a batch's {@code Ciphertext} and sealed {@code Key}, other than the batch. */
  private static final int DELIVERY_OVERHEAD_LENGTH = 189;

  /** A longer delivery takes two steps, so a client may be unable to prove that it is punctual. */
  int socketBufferLength = Integer.MAX_VALUE;

  private final LongSupplier trueClock;
  private final LongSupplier marketClock;
  private final RunDescription.Settings settings;
  private final BatchDigest digest = new BatchDigest();
  private final List<byte[]> committedBatches = new ArrayList<>();
  private final List<Consumer<GatewayRecorder>> gatewayEvents = new ArrayList<>();
  private final Map<String, List<DeliveryEvent>> deliveriesByHost = new TreeMap<>();
  private final Map<Integer, RunDescription.Gateway> gatewaysById = new TreeMap<>();

  /** The first epoch time at which a client's event saw each market time. */
  private final TreeMap<Long, Long> epochTimesByMarketTimeNs = new TreeMap<>();

  private final List<Violation> violations = new ArrayList<>();
  private long lastAcknowledgedSequence;
  private boolean isHaltAnnounced;
  private long lastSequence;
  private long lastDegradationTimeNs;

  FeedChecker(LongSupplier trueClock, LongSupplier marketClock, RunDescription.Settings settings) {
    this.trueClock = trueClock;
    this.marketClock = marketClock;
    this.settings = settings;
  }

  List<Violation> getViolations() {
    return violations;
  }

  long getLastAcknowledgedSequence() {
    return lastAcknowledgedSequence;
  }

  long getLastSequence() {
    return lastSequence;
  }

  /** Returns the true time of the last refusal or late delivery. */
  long getLastDegradationTimeNs() {
    return lastDegradationTimeNs;
  }

  /** Returns true time in epoch nanoseconds, in which events are recorded. */
  long getEpochTimeNs() {
    return SimulatedHost.EPOCH_NS + trueClock.getAsLong();
  }

  List<byte[]> getCommittedBatches() {
    return committedBatches;
  }

  /** Returns a hash of all committed batches. */
  int computeFeedHash() {
    return committedBatches.stream().map(Arrays::hashCode).toList().hashCode();
  }

  void reportViolation(Violation.Kind kind, String detail) {
    violations.add(
        new Violation(
            kind.name().toLowerCase(Locale.ROOT), detail + " at " + trueClock.getAsLong() + " ns"));
  }

  /** Sets or replaces a description; every identifier from 0 on needs one. */
  void describeGateway(int gatewayId, RunDescription.Gateway description) {
    gatewaysById.put(gatewayId, description);
  }

  /** Records a batch that the log of any replica has delivered as committed. */
  void recordCommit(BatchView view) {
    long batchNumber = view.getBatchNumber();
    byte[] content = new byte[view.getLength()];
    view.getBuffer().getBytes(view.getOffset(), content);
    if (batchNumber > committedBatches.size()) {
      committedBatches.add(content);
      checkEvents(view);
      lastSequence = view.getNextSequence() - 1;
    } else if (!Arrays.equals(content, committedBatches.get((int) batchNumber - 1))) {
      reportViolation(Violation.Kind.COMMITTED_ENTRY_CHANGED, "batch " + batchNumber);
    }
  }

  void recordGatewayEvent(Consumer<GatewayRecorder> event) {
    gatewayEvents.add(event);
  }

  void recordAcknowledgement(int gatewayId, long gatewaySequence, long sequence, long boundNs) {
    long nowNs = getEpochTimeNs();
    sampleMarketTime();
    gatewayEvents.add(
        it -> it.onAcknowledged(gatewayId, gatewaySequence, sequence, boundNs, nowNs));
    lastAcknowledgedSequence = Math.max(lastAcknowledgedSequence, sequence);
    if (sequence > lastSequence) {
      reportViolation(Violation.Kind.ACKNOWLEDGED_BEFORE_COMMIT, "sequence " + sequence);
    }
  }

  void recordRefusal(int gatewayId, long gatewaySequence, RefusalReason reason) {
    long nowNs = getEpochTimeNs();
    gatewayEvents.add(it -> it.onRefused(gatewayId, gatewaySequence, reason.name(), nowNs));
    lastDegradationTimeNs = trueClock.getAsLong();
  }

  void recordDelivery(String host, Delivery delivery) {
    BatchView view = delivery.getBatch();
    if (view.getBatchNumber() > committedBatches.size()) {
      reportViolation(
          Violation.Kind.DELIVERED_BEFORE_COMMIT, "batch " + view.getBatchNumber() + " at " + host);
    }
    if (!delivery.hasModel()) {
      reportViolation(
          Violation.Kind.WRONG_FEED,
          "batch " + view.getBatchNumber() + " at " + host + " has no model");
    }
    long marketTimeNs = sampleMarketTime();
    boolean isPunctualButUnproven =
        view.getLength() + DELIVERY_OVERHEAD_LENGTH > socketBufferLength
            && delivery.getReleaseTimeNs() != 0
            && marketTimeNs - delivery.getReleaseTimeNs() <= settings.spreadTargetNs();
    if (delivery.isLate() && !isPunctualButUnproven) {
      lastDegradationTimeNs = trueClock.getAsLong();
    }
    var event = new DeliveryEvent();
    event.setBatch(view, digest);
    event.isLate = delivery.isLate();
    if (delivery.getReleaseTimeNs() != 0) {
      event.releaseTimeNs = convertToEpochTimeNs(delivery.getReleaseTimeNs(), marketTimeNs);
    }
    event.pathCompensationNs = delivery.getPathCompensationNs();
    event.relayClockBoundNs = delivery.getRelayClockBoundNs();
    event.timeNs = getEpochTimeNs();
    deliveriesByHost.computeIfAbsent(host, _ -> new ArrayList<>()).add(event);
  }

  /** Checks the recorded history. A run that ended early also shows gaps. */
  void verifyHistory() {
    try (var checker = PromiseChecker.createForReplay(describeRun())) {
      GatewayRecorder gateways = checker.createGatewayRecorder();
      gatewayEvents.forEach(event -> event.accept(gateways));
      int participantIndex = 0;
      for (List<DeliveryEvent> events : deliveriesByHost.values()) {
        var deliveries = checker.createDeliveryRecorder();
        for (DeliveryEvent event : events) {
          event.participantIndex = participantIndex;
          deliveries.onDelivered(event);
        }
        participantIndex++;
      }
      for (byte[] content : committedBatches) {
        BatchView view = new BatchView().wrap(new UnsafeBuffer(content), 0, content.length);
        checker
            .getFeedRecorder()
            .onBatch(view.getBuffer(), 0, content.length, digest.computeDigest(view));
      }
      new TreeMap<>(checker.finish().details().violationExamples())
          .forEach((key, examples) -> violations.add(new Violation(key, examples.getFirst())));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Halts and resumptions alternate, and no order lies between them. */
  private void checkEvents(BatchView view) {
    for (MarketEvent event : view.decodeEvents()) {
      boolean isHalt = event.kind() == MarketEvent.Kind.HALT;
      if (isHalt || event.kind() == MarketEvent.Kind.RESUME) {
        if (isHalt == isHaltAnnounced) {
          reportViolation(Violation.Kind.WRONG_EVENT, event + " is repeated");
        }
        isHaltAnnounced = isHalt;
      }
    }
    if (isHaltAnnounced && view.getOrderCount() > 0) {
      reportViolation(
          Violation.Kind.WRONG_EVENT, "batch " + view.getBatchNumber() + " has orders in a halt");
    }
  }

  private RunDescription describeRun() {
    return new RunDescription(
        "simulation",
        SimulatedHost.EPOCH_NS,
        SimulatedHost.EPOCH_NS,
        SimulatedHost.EPOCH_NS + 1,
        List.copyOf(gatewaysById.values()),
        Collections.nCopies(
            deliveriesByHost.size(), new RunDescription.Participant(false, List.of())),
        List.of(),
        settings,
        0,
        0,
        new ExactChecks(false, Map.of(), null));
  }

  private long sampleMarketTime() {
    long marketTimeNs = marketClock.getAsLong();
    epochTimesByMarketTimeNs.putIfAbsent(marketTimeNs, getEpochTimeNs());
    return marketTimeNs;
  }

  /** Market time can step or pause, so a past release time uses the offset of that moment. */
  private long convertToEpochTimeNs(long releaseTimeNs, long marketTimeNs) {
    Map.Entry<Long, Long> sample =
        epochTimesByMarketTimeNs.ceilingEntry(Math.min(releaseTimeNs, marketTimeNs));
    return sample.getValue() + releaseTimeNs - sample.getKey();
  }
}
