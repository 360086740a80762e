package org.bilbrook.tools.peer;

import io.aeron.Aeron;
import io.aeron.Subscription;
import io.aeron.cluster.client.AeronCluster;
import io.aeron.cluster.codecs.MessageHeaderDecoder;
import io.aeron.cluster.codecs.SessionMessageHeaderDecoder;
import io.aeron.logbuffer.FragmentHandler;
import io.aeron.samples.cluster.ClusterConfig;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.checker.OrderPayloads;
import org.bilbrook.protocol.Limits;
import org.bilbrook.tools.scenario.GatewaySchedule;
import org.bilbrook.tools.scenario.Workload;

/**
 * The gateways of one thread. Each has its own session, and batches its orders for the linger time.
 * The sessions share one stream in each direction, because a driver visits every stream for each
 * datagram that it receives.
 */
final class AeronGateways implements AeronHost.Role {
  private static final int MAX_PENDING_SESSION_COUNT = 16;
  private static final int MAX_ORDER_LENGTH =
      LatencyRecorder.ORDER_HEADER_LENGTH + Limits.MAX_PAYLOAD_LENGTH;

  private final Aeron aeron;
  private final PeerPlan plan;
  private final Workload workload;
  private final LatencyRecorder recorder;
  private final int[] gatewayIds;
  private final long lingerNs;
  private final List<Gateway> gateways = new ArrayList<>();
  private final UnsafeBuffer payload = new UnsafeBuffer();
  private final Map<Integer, AeronCluster.AsyncConnect> pendingSessions = new HashMap<>();
  private final Subscription egress;
  private final MessageHeaderDecoder header = new MessageHeaderDecoder();
  private final FragmentHandler egressHandler = (buffer, offset, _, _) -> onEgress(buffer, offset);
  private long sendDueNs = Long.MIN_VALUE;

  AeronGateways(
      Aeron aeron, PeerPlan plan, Workload workload, int threadIndex, LatencyRecorder recorder) {
    this.aeron = aeron;
    this.plan = plan;
    this.workload = workload;
    this.recorder = recorder;
    gatewayIds =
        IntStream.range(0, plan.load().gatewayCount())
            .filter(gatewayId -> gatewayId % plan.gatewayThreadCount() == threadIndex)
            .toArray();
    lingerNs = AeronTuning.selectLingerNs(workload);
    egress =
        aeron.addSubscription(
            plan.formatEgressChannel(threadIndex), AeronCluster.Configuration.egressStreamId());
  }

  @Override
  public boolean isConnected() {
    return gateways.size() == gatewayIds.length;
  }

  @Override
  public int doWork() {
    int workCount = egress.poll(egressHandler, AeronTuning.FRAGMENT_LIMIT);
    if (!isConnected()) {
      connectGateways();
      return 0;
    }
    long nowNs = recorder.getScenarioTimeNs();
    if (nowNs < sendDueNs) {
      return workCount;
    }
    sendDueNs = nowNs + AeronTuning.SEND_INTERVAL_NS;
    for (Gateway gateway : gateways) {
      if (nowNs >= gateway.sendTimeNs) {
        workCount += gateway.sendOrders(nowNs);
      }
    }
    return workCount;
  }

  private void connectGateways() {
    int startedCount = gateways.size() + pendingSessions.size();
    if (startedCount < gatewayIds.length && pendingSessions.size() < MAX_PENDING_SESSION_COUNT) {
      pendingSessions.put(gatewayIds[startedCount], startSession());
    }
    pendingSessions
        .entrySet()
        .removeIf(
            pending -> {
              AeronCluster session = pending.getValue().poll();
              return session != null && gateways.add(new Gateway(pending.getKey(), session));
            });
  }

  private AeronCluster.AsyncConnect startSession() {
    return AeronCluster.asyncConnect(
        new AeronCluster.Context()
            .aeron(aeron)
            .messageTimeoutNs(TimeUnit.SECONDS.toNanos(60))
            .isIngressExclusive(gatewayIds.length == 1)
            .ingressChannel(AeronTuning.CHANNEL)
            .ingressEndpoints(
                ClusterConfig.ingressEndpoints(
                    AeronTuning.HOSTS, plan.basePort(), ClusterConfig.CLIENT_FACING_PORT_OFFSET))
            .egressChannel(egress.channel()));
  }

  private void onEgress(DirectBuffer buffer, int offset) {
    if (plan.relayCount() == 0
        && header.wrap(buffer, offset).templateId() == SessionMessageHeaderDecoder.TEMPLATE_ID) {
      recorder.completeNextMessage(0);
    }
  }

  private final class Gateway {
    private final int gatewayId;
    private final AeronCluster session;
    private final GatewaySchedule schedule;
    private final UnsafeBuffer message =
        new UnsafeBuffer(new byte[AeronTuning.MAX_ORDER_MESSAGE_LENGTH]);
    private int messageLength;
    private int basketIndex;
    private long orderIndex;
    private long sendTimeNs;

    Gateway(int gatewayId, AeronCluster session) {
      this.gatewayId = gatewayId;
      this.session = session;
      // An unpolled subscription would hold back the shared stream.
      session.egressSubscription().close();
      schedule = workload.createSchedule(gatewayId);
      scheduleSend();
    }

    int sendOrders(long nowNs) {
      while (schedule.getTimeNs() <= nowNs && hasRoom()) {
        appendOrder();
      }
      if (session.offer(message, 0, messageLength) < 0) {
        return 0;
      }
      if (plan.relayCount() == 0) {
        recorder.addMessage(message, 0, messageLength);
      }
      if (schedule.getTimeNs() > nowNs) {
        scheduleSend();
      }
      messageLength = 0;
      return 1;
    }

    private boolean hasRoom() {
      return messageLength + MAX_ORDER_LENGTH <= message.capacity();
    }

    private void scheduleSend() {
      sendTimeNs = Math.min(schedule.getTimeNs(), GatewaySchedule.END - lingerNs) + lingerNs;
    }

    private void appendOrder() {
      int payloadLength = schedule.drawPayloadLength();
      LatencyRecorder.writeOrderHeader(
          message, messageLength, schedule.getTimeNs(), gatewayId, payloadLength);
      messageLength += LatencyRecorder.ORDER_HEADER_LENGTH;
      payload.wrap(message, messageLength, Limits.MAX_PAYLOAD_LENGTH);
      OrderPayloads.writePayload(gatewayId, orderIndex++, payload, payloadLength);
      messageLength += payloadLength;
      if (++basketIndex == schedule.getOrderCount()) {
        basketIndex = 0;
        schedule.advanceSchedule();
      }
    }
  }
}
