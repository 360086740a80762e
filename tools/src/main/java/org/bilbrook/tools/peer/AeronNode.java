package org.bilbrook.tools.peer;

import io.aeron.ExclusivePublication;
import io.aeron.Image;
import io.aeron.Publication;
import io.aeron.archive.ArchiveThreadingMode;
import io.aeron.archive.client.AeronArchive;
import io.aeron.cluster.ClusteredMediaDriver;
import io.aeron.cluster.codecs.CloseReason;
import io.aeron.cluster.service.ClientSession;
import io.aeron.cluster.service.Cluster;
import io.aeron.cluster.service.ClusteredService;
import io.aeron.cluster.service.ClusteredServiceContainer;
import io.aeron.logbuffer.Header;
import io.aeron.protocol.DataHeaderFlyweight;
import io.aeron.samples.cluster.ClusterConfig;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.AgentRunner;
import org.agrona.concurrent.CompositeAgent;
import org.agrona.concurrent.IdleStrategy;
import org.agrona.concurrent.SleepingMillisIdleStrategy;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One member of the peer, with fsync before commit. Its service numbers and acknowledges each
 * message of orders, and the leader publishes the ordered stream to the relays.
 */
public final class AeronNode implements ClusteredService {
  private final UnsafeBuffer acknowledgement = new UnsafeBuffer(new byte[Long.BYTES]);

  /** The message's number, followed by orders. */
  private final UnsafeBuffer feedMessage =
      new UnsafeBuffer(new byte[AeronTuning.FEED_MTU - DataHeaderFlyweight.HEADER_LENGTH]);

  private final PeerPlan plan;
  private final int memberId;
  private IdleStrategy idleStrategy = AeronTuning.createIdleStrategy();
  private @Nullable ExclusivePublication feed;
  private boolean isLeader;
  private int feedMessageLength = Long.BYTES;
  private long feedMessageCount;
  private long feedDueNs = System.nanoTime();
  private long sequence;

  private AeronNode(PeerPlan plan, int memberId) {
    this.plan = plan;
    this.memberId = memberId;
  }

  /**
   * Runs until standard input closes. The arguments are the file of the {@link PeerPlan} and the
   * member's index.
   */
  public static void main(String[] arguments) throws IOException {
    PeerPlan plan = PeerPlan.readPlan(arguments[0]);
    int memberId = Integer.parseInt(arguments[1]);
    ClusterConfig config =
        ClusterConfig.create(
            0,
            memberId,
            AeronTuning.HOSTS,
            AeronTuning.HOSTS,
            plan.basePort(),
            Path.of(plan.dataDirectory()).toFile(),
            new AeronNode(plan, memberId));
    config.aeronDirectoryName(plan.resolveDriverDirectory("member-" + memberId));
    config
        .archiveContext()
        .fileSyncLevel(1)
        .catalogFileSyncLevel(1)
        // Deleting a segment stalls the syncs in proportion to its length, and this is the
        // shortest.
        .segmentFileLength(AeronTuning.TERM_LENGTH)
        .fileIoMaxLength(AeronTuning.MAX_FILE_IO_LENGTH)
        .threadingMode(ArchiveThreadingMode.DEDICATED)
        .recorderIdleStrategySupplier(AeronTuning::createIdleStrategy);
    config
        .consensusModuleContext()
        .ingressChannel(AeronTuning.CHANNEL)
        .logChannel(AeronTuning.CHANNEL)
        .maxConcurrentSessions(2 * plan.load().gatewayCount() + 10)
        .sessionTimeoutNs(TimeUnit.HOURS.toNanos(1))
        .ingressFragmentLimit(AeronTuning.FRAGMENT_LIMIT)
        .idleStrategySupplier(AeronTuning::createIdleStrategy);
    config
        .clusteredServiceContext()
        .logFragmentLimit(AeronTuning.FRAGMENT_LIMIT)
        .idleStrategySupplier(AeronTuning::createIdleStrategy);
    try (var _ =
            ClusteredMediaDriver.launch(
                AeronTuning.configureDriver(config.mediaDriverContext()),
                config.archiveContext(),
                config.consensusModuleContext());
        var _ = ClusteredServiceContainer.launch(config.clusteredServiceContext());
        var archive = AeronArchive.connect(config.aeronArchiveContext().clone())) {
      var maintenance =
          new CompositeAgent(
              new PageCacheEvictor(config.archiveContext().archiveDir().toPath()),
              new ArchiveRetention(archive, AeronTuning.TERM_LENGTH, plan.expectedLogBytes()));
      AgentRunner.startOnThread(
          new AgentRunner(
              new SleepingMillisIdleStrategy(PageCacheEvictor.INTERVAL_MS),
              Throwable::printStackTrace,
              null,
              maintenance),
          Thread.ofPlatform().daemon().factory());
      System.in.transferTo(OutputStream.nullOutputStream());
    }
  }

  @Override
  public void onStart(Cluster cluster, Image snapshotImage) {
    idleStrategy = cluster.idleStrategy();
    if (plan.relayCount() > 0) {
      feed =
          cluster
              .aeron()
              .addExclusivePublication(
                  plan.formatPublicationChannel(memberId), AeronTuning.FEED_STREAM_ID);
    }
  }

  @Override
  public void onSessionMessage(
      ClientSession session,
      long timestamp,
      DirectBuffer buffer,
      int offset,
      int length,
      Header header) {
    if (isLeader && feed != null) {
      while (feedMessageLength + length > feedMessage.capacity()) {
        idleStrategy.idle(publishOrders());
      }
      feedMessage.putBytes(feedMessageLength, buffer, offset, length);
      feedMessageLength += length;
    }
    acknowledgement.putLong(0, ++sequence);
    long result = session.offer(acknowledgement, 0, acknowledgement.capacity());
    while (result == Publication.BACK_PRESSURED || result == Publication.ADMIN_ACTION) {
      idleStrategy.idle();
      result = session.offer(acknowledgement, 0, acknowledgement.capacity());
    }
  }

  @Override
  public int doBackgroundWork(long nowNs) {
    if (nowNs - feedDueNs < 0 || publishOrders() == 0) {
      return 0;
    }
    feedDueNs = nowNs + AeronTuning.FEED_INTERVAL_NS;
    return 1;
  }

  private int publishOrders() {
    feedMessage.putLong(0, feedMessageCount + 1);
    if (feed == null
        || feedMessageLength == Long.BYTES
        || feed.offer(feedMessage, 0, feedMessageLength) < 0) {
      return 0;
    }
    feedMessageCount++;
    feedMessageLength = Long.BYTES;
    return 1;
  }

  @Override
  public void onSessionOpen(ClientSession session, long timestamp) {}

  @Override
  public void onSessionClose(ClientSession session, long timestamp, CloseReason closeReason) {}

  @Override
  public void onTimerEvent(long correlationId, long timestamp) {}

  @Override
  public void onTakeSnapshot(ExclusivePublication snapshotPublication) {}

  @Override
  public void onRoleChange(Cluster.Role newRole) {
    isLeader = newRole == Cluster.Role.LEADER;
  }

  @Override
  public void onTerminate(Cluster cluster) {}
}
