package org.bilbrook.tools.load;

import org.bilbrook.checker.BatchDigest;
import org.bilbrook.checker.DeliveryEvent;
import org.bilbrook.client.participant.Delivery;
import org.bilbrook.protocol.BatchView;

/** Converts one participant's deliveries to the checker's events. */
public final class DeliveryConverter {
  private final BatchDigest digest = new BatchDigest();
  private final DeliveryEvent event = new DeliveryEvent();

  public DeliveryConverter(int participantIndex) {
    event.participantIndex = participantIndex;
  }

  /** Returns an event that is valid until the next call. */
  public DeliveryEvent convertDelivery(Delivery delivery, long trueTimeNs, boolean hasProbability) {
    BatchView batch = delivery.getBatch();
    event.setBatch(batch, digest);
    event.isLate = delivery.isLate();
    event.releaseTimeNs = delivery.getReleaseTimeNs();
    event.pathCompensationNs = delivery.getPathCompensationNs();
    event.relayClockBoundNs = delivery.getRelayClockBoundNs();
    event.firstPairProbabilityPpb =
        hasProbability && delivery.hasModel() && DeliveryEvent.hasFirstPair(batch)
            ? DeliveryEvent.convertToPpb(delivery.computeProbabilityFirst(0, 1))
            : DeliveryEvent.NO_PROBABILITY;
    event.timeNs = trueTimeNs;
    return event;
  }
}
