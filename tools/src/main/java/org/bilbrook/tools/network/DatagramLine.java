package org.bilbrook.tools.network;

import org.agrona.DirectBuffer;
import org.bilbrook.transport.DatagramSender;

/** The datagrams of an {@link ImpairedConnection}, which have a source port of their own. */
final class DatagramLine {
  private final ImpairedNetwork network;
  private final DatagramSender realSender;
  private final MessageQueue heldDatagrams;
  private final MessageQueue.Consumer datagramWriter;
  private final TimerQueue.Timer timer;
  private final long flowDelayNs;

  DatagramLine(ImpairedNetwork network, DatagramSender realSender) {
    this.network = network;
    this.realSender = realSender;
    heldDatagrams = network.getTimerQueue().createMessageQueue();
    datagramWriter = (buffer, length, _) -> realSender.sendDatagram(buffer, length);
    timer = network.getTimerQueue().new Timer(this::releaseDue);
    flowDelayNs = network.getTimeline().drawFlowDelayNs();
  }

  void sendDatagram(DirectBuffer buffer, int length, Impairment impairment) {
    ClientTimeline timeline = network.getTimeline();
    long holdNs = timeline.drawUplinkHoldNs() + flowDelayNs + impairment.delayNs();
    boolean isBufferFull =
        impairment.isThrottled()
            && heldDatagrams.getByteCount() > OutboundLine.SOCKET_BUFFER_LENGTH;
    if (impairment.isPartitioned() || isBufferFull || timeline.drawLoss(impairment.lossShare())) {
      return;
    }
    if (holdNs == 0 && !impairment.isThrottled() && heldDatagrams.isEmpty()) {
      realSender.sendDatagram(buffer, length);
      return;
    }
    long sendTimeNs = network.getTrueClockNs();
    if (impairment.isThrottled()) {
      sendTimeNs =
          Math.max(
              sendTimeNs,
              network
                  .getSendThrottle()
                  .reserveBytes(length, impairment.bytesPerSecond(), sendTimeNs));
    }
    heldDatagrams.append(buffer, 0, length, sendTimeNs + holdNs);
    timer.schedule(heldDatagrams.getFirstDueTimeNs());
  }

  private void releaseDue() {
    long nowNs = network.getTrueClockNs();
    while (!heldDatagrams.isEmpty() && heldDatagrams.getFirstDueTimeNs() <= nowNs) {
      heldDatagrams.consumeFirst(datagramWriter);
    }
    if (!heldDatagrams.isEmpty()) {
      timer.schedule(heldDatagrams.getFirstDueTimeNs());
    }
  }
}
