package org.bilbrook.tools.acceptance;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.agrona.CloseHelper;
import org.bilbrook.client.Credentials;
import org.bilbrook.client.participant.BatchDecryptor;
import org.bilbrook.client.participant.Delivery;
import org.bilbrook.client.participant.FeedException;
import org.bilbrook.client.participant.FeedListener;
import org.bilbrook.client.participant.FeedState;
import org.bilbrook.client.participant.ParticipantClient;
import org.bilbrook.client.participant.ParticipantSettings;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.transport.Network;
import org.bilbrook.transport.NioNetwork;
import org.jspecify.annotations.Nullable;

/** One thread's participants, which read the feed from sequence number 1 and record each batch. */
final class ParticipantLoop implements Callable<Long> {
  private static final long IDLE_TIMEOUT_NS = 1_000_000;
  private static final int PARTICIPANTS_PER_THREAD = 4;

  private final RecordingContext context;
  private final Map<Integer, Credentials> credentialsByIndex;
  private final @Nullable RandomGenerator faultRandom;
  private final List<RecordingParticipant> participants = new CopyOnWriteArrayList<>();
  private byte[] scratch = new byte[0];
  private long lastBatchNumber;
  private volatile boolean isStopped;

  /**
   * With {@code faultRandom}, the participants pause or restart, and their ciphertexts are altered.
   */
  ParticipantLoop(
      RecordingContext context,
      Map<Integer, Credentials> credentialsByIndex,
      @Nullable RandomGenerator faultRandom) {
    this.context = context;
    this.credentialsByIndex = credentialsByIndex;
    this.faultRandom = faultRandom;
  }

  /** Participant 0 has faults, so it has a thread of its own. */
  static int getThreadIndex(int participantIndex) {
    return Math.ceilDiv(participantIndex, PARTICIPANTS_PER_THREAD);
  }

  /** Returns whether every participant is live and has every record through {@code sequence}. */
  boolean hasReached(long sequence) {
    return participants.size() == credentialsByIndex.size()
        && participants.stream()
            .allMatch(
                participant ->
                    participant.client.getState() == FeedState.LIVE
                        && participant.client.getNextSequence() > sequence);
  }

  void stopLoop() {
    isStopped = true;
  }

  /** Runs until stopped, and returns the highest delivered batch number. */
  @Override
  public Long call() throws IOException, InterruptedException {
    try (Network network = createNetwork()) {
      try {
        var decryptor = new BatchDecryptor();
        for (var entry : credentialsByIndex.entrySet()) {
          participants.add(
              new RecordingParticipant(entry.getKey(), entry.getValue(), network, decryptor));
        }
        pollUntilStopped(network);
      } finally {
        CloseHelper.closeAll(participants);
      }
    }
    return lastBatchNumber;
  }

  private Network createNetwork() {
    return faultRandom != null && context.getOptions().faultKinds().contains(FaultKind.TAMPERING)
        ? new TamperingProxy(
            context, new NioNetwork(), credentialsByIndex.values().iterator().next())
        : new NioNetwork();
  }

  private void pollUntilStopped(Network network) throws InterruptedException {
    long nextFaultNs = System.nanoTime();
    List<RecordingParticipant> pollOrder = new ArrayList<>(participants);
    var pollRandom = new SplittableRandom();
    while (!isStopped) {
      // A fixed order would make the first participant of this thread reliably first.
      Collections.shuffle(pollOrder, pollRandom);
      int workCount = 0;
      long nowNs = System.nanoTime();
      for (RecordingParticipant participant : pollOrder) {
        workCount += participant.client.doWork(nowNs);
      }
      network.awaitAndPoll(workCount == 0 ? IDLE_TIMEOUT_NS : 0);
      if (faultRandom != null && nowNs > nextFaultNs && context.isInjecting(FaultKind.CLIENT)) {
        injectFault(faultRandom);
        nextFaultNs = System.nanoTime() + faultRandom.nextLong(1_000_000_000L, 6_000_000_000L);
      }
    }
  }

  private void injectFault(RandomGenerator random) throws InterruptedException {
    if (random.nextBoolean()) {
      long pauseMs = random.nextLong(10, 2000);
      context.reportFault("pause_participant for " + pauseMs + " ms");
      Thread.sleep(pauseMs);
    } else {
      context.reportFault("restart_participant");
      participants.forEach(RecordingParticipant::restartClient);
    }
  }

  private final class RecordingParticipant implements FeedListener, Closeable {
    private final int index;
    private final RowWriter writer;
    private final Function<ParticipantSettings, ParticipantClient> clientFactory;
    private volatile ParticipantClient client;
    private long nextSequence = 1;
    private boolean isResumed;

    RecordingParticipant(
        int index, Credentials credentials, Network network, BatchDecryptor decryptor)
        throws IOException {
      this.index = index;
      writer =
          context.createWriter(
              Manifest.getDeliveryFile(context.getOptions().outputDirectory(), index),
              DeliveryRow.COLUMN_COUNT);
      clientFactory =
          settings -> new ParticipantClient(credentials, settings, network, decryptor, this);
      client = clientFactory.apply(ParticipantSettings.createDefault().withStartSequence(1));
    }

    void restartClient() {
      client.close();
      isResumed = true;
      client =
          clientFactory.apply(ParticipantSettings.createDefault().withStartSequence(nextSequence));
    }

    @Override
    public void onBatch(Delivery delivery) {
      BatchView batch = delivery.getBatch();
      int length = batch.getLength();
      if (scratch.length < length) {
        scratch = new byte[2 * length];
      }
      batch.getBuffer().getBytes(batch.getOffset(), scratch, 0, length);
      new DeliveryRow(
              batch.getBatchNumber(),
              DeliveryRow.computeFingerprint(scratch, length),
              delivery.isLate(),
              delivery.getReleaseTimeNs(),
              delivery.getDeliveryTimeNs(),
              delivery.getPathCompensationNs(),
              delivery.getRelayClockBoundNs(),
              isResumed,
              DeliveryRow.hasFirstPair(batch) && delivery.hasModel()
                  ? DeliveryRow.convertToPpb(delivery.computeProbabilityFirst(0, 1))
                  : DeliveryRow.NO_PAIR)
          .writeRow(writer);
      isResumed = false;
      nextSequence = batch.getNextSequence();
      lastBatchNumber = Math.max(lastBatchNumber, batch.getBatchNumber());
    }

    @Override
    public void onError(FeedException error) {
      context.reportError("participant " + index + " failed: " + error);
    }

    @Override
    public void close() throws IOException {
      try (writer) {
        client.close();
      }
    }
  }
}
