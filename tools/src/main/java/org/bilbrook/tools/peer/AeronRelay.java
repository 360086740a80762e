package org.bilbrook.tools.peer;

import io.aeron.Aeron;
import io.aeron.ExclusivePublication;
import io.aeron.Subscription;
import io.aeron.logbuffer.ControlledFragmentHandler;
import io.aeron.logbuffer.Header;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;

/** Takes the ordered stream from whichever member leads, and sends it to its participants. */
final class AeronRelay implements AeronHost.Role, ControlledFragmentHandler {
  private final List<Subscription> members;
  private final ExclusivePublication participants;

  AeronRelay(Aeron aeron, PeerPlan plan, int relayIndex) {
    members =
        IntStream.range(0, AeronTuning.MEMBER_COUNT)
            .mapToObj(
                memberId ->
                    aeron.addSubscription(
                        plan.formatSubscriptionChannel(memberId), AeronTuning.FEED_STREAM_ID))
            .toList();
    participants =
        aeron.addExclusivePublication(
            plan.formatPublicationChannel(AeronTuning.MEMBER_COUNT + relayIndex),
            AeronTuning.FEED_STREAM_ID);
  }

  @Override
  public boolean isConnected() {
    return participants.isConnected() && members.stream().allMatch(Subscription::isConnected);
  }

  @Override
  public int doWork() {
    int workCount = 0;
    for (Subscription member : members) {
      workCount += member.controlledPoll(this, AeronTuning.FRAGMENT_LIMIT);
    }
    return workCount;
  }

  @Override
  public Action onFragment(DirectBuffer buffer, int offset, int length, Header header) {
    return participants.offer(buffer, offset, length) > 0 ? Action.CONTINUE : Action.ABORT;
  }
}
