package org.bilbrook.tools.peer;

import io.aeron.ExclusivePublication;
import io.aeron.Image;
import io.aeron.Publication;
import io.aeron.archive.ArchiveThreadingMode;
import io.aeron.cluster.ClusteredMediaDriver;
import io.aeron.cluster.codecs.CloseReason;
import io.aeron.cluster.service.ClientSession;
import io.aeron.cluster.service.Cluster;
import io.aeron.cluster.service.ClusteredService;
import io.aeron.cluster.service.ClusteredServiceContainer;
import io.aeron.logbuffer.Header;
import io.aeron.samples.cluster.ClusterConfig;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.IdleStrategy;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * One member of the peer, with fsync before commit. Its service gives each order the next sequence
 * number and returns that with the order's first eight bytes. It takes no snapshots.
 */
public final class AeronNode implements ClusteredService {
  private final UnsafeBuffer acknowledgement = new UnsafeBuffer(new byte[2 * Long.BYTES]);
  private IdleStrategy idleStrategy = AeronTuning.createIdleStrategy();
  private long sequence;

  private AeronNode() {}

  /**
   * Runs until standard input closes. The arguments are the member's index, the base port, the data
   * directory and the directory for shared memory.
   */
  public static void main(String[] arguments) throws IOException {
    ClusterConfig config =
        ClusterConfig.create(
            0,
            Integer.parseInt(arguments[0]),
            AeronTuning.HOSTS,
            AeronTuning.HOSTS,
            Integer.parseInt(arguments[1]),
            Path.of(arguments[2]).toFile(),
            new AeronNode());
    config.aeronDirectoryName(Path.of(arguments[3], "member-" + arguments[0]).toString());
    config
        .archiveContext()
        .fileSyncLevel(1)
        .catalogFileSyncLevel(1)
        .fileIoMaxLength(AeronTuning.MAX_FILE_IO_LENGTH)
        .threadingMode(ArchiveThreadingMode.DEDICATED)
        .recorderIdleStrategySupplier(AeronTuning::createIdleStrategy);
    config
        .consensusModuleContext()
        .ingressChannel(AeronTuning.CHANNEL)
        .logChannel(AeronTuning.CHANNEL)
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
        var _ = PageCacheEvictor.startEvictor(config.archiveContext().archiveDir().toPath())) {
      System.in.transferTo(OutputStream.nullOutputStream());
    }
  }

  @Override
  public void onStart(Cluster cluster, Image snapshotImage) {
    idleStrategy = cluster.idleStrategy();
  }

  @Override
  public void onSessionMessage(
      ClientSession session,
      long timestamp,
      DirectBuffer buffer,
      int offset,
      int length,
      Header header) {
    acknowledgement.putLong(0, buffer.getLong(offset));
    acknowledgement.putLong(Long.BYTES, ++sequence);
    long result = session.offer(acknowledgement, 0, acknowledgement.capacity());
    while (result == Publication.BACK_PRESSURED || result == Publication.ADMIN_ACTION) {
      idleStrategy.idle();
      result = session.offer(acknowledgement, 0, acknowledgement.capacity());
    }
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
  public void onRoleChange(Cluster.Role newRole) {}

  @Override
  public void onTerminate(Cluster cluster) {}
}
