package org.bilbrook.tools.peer;

import io.aeron.Aeron;
import io.aeron.Subscription;
import io.aeron.logbuffer.FragmentHandler;
import io.aeron.logbuffer.Header;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;

/** The participants of one relay. Each reads its own socket and checks the stream for gaps. */
final class AeronParticipants implements AeronHost.Role {
  private final List<Participant> participants = new ArrayList<>();
  private final int relayIndex;
  private final LatencyRecorder recorder;
  private long completedCount;

  AeronParticipants(Aeron aeron, PeerPlan plan, int relayIndex, LatencyRecorder recorder) {
    this.relayIndex = relayIndex;
    this.recorder = recorder;
    String channel = plan.formatSubscriptionChannel(AeronTuning.MEMBER_COUNT + relayIndex);
    for (int index = relayIndex;
        index < plan.load().participantCount();
        index += plan.relayCount()) {
      participants.add(
          new Participant(aeron.addSubscription(channel, AeronTuning.FEED_STREAM_ID), index == 0));
    }
  }

  @Override
  public boolean isConnected() {
    return participants.stream().allMatch(participant -> participant.subscription.isConnected());
  }

  @Override
  public int doWork() {
    int workCount = 0;
    long minMessageCount = Long.MAX_VALUE;
    for (Participant participant : participants) {
      workCount += participant.subscription.poll(participant, AeronTuning.FRAGMENT_LIMIT);
      minMessageCount = Math.min(minMessageCount, participant.messageCount);
    }
    for (; completedCount < minMessageCount; completedCount++) {
      recorder.completeNextMessage(relayIndex);
    }
    return workCount;
  }

  private final class Participant implements FragmentHandler {
    private final Subscription subscription;
    private final boolean isRecorded;
    private long messageCount;

    Participant(Subscription subscription, boolean isRecorded) {
      this.subscription = subscription;
      this.isRecorded = isRecorded;
    }

    @Override
    public void onFragment(DirectBuffer buffer, int offset, int length, Header header) {
      if (buffer.getLong(offset) != ++messageCount) {
        throw new IllegalStateException(
            "the peer delivered message " + buffer.getLong(offset) + ", expected " + messageCount);
      }
      if (isRecorded) {
        recorder.addMessage(buffer, offset + Long.BYTES, length - Long.BYTES);
      }
    }
  }
}
