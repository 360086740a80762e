package org.bilbrook.tools.peer;

import io.aeron.driver.MediaDriver;
import io.aeron.driver.ThreadingMode;
import java.util.Collections;
import java.util.List;
import org.agrona.concurrent.BackoffIdleStrategy;
import org.agrona.concurrent.BusySpinIdleStrategy;
import org.agrona.concurrent.IdleStrategy;

/** The peer's settings, shared by its nodes and its client; see journal/peer.md. */
final class AeronTuning {
  static final int MEMBER_COUNT = 3;
  static final String HOST = "127.0.0.1";
  static final List<String> HOSTS = Collections.nCopies(MEMBER_COUNT, HOST);
  static final String CHANNEL = "aeron:udp?term-length=16m|mtu=8192";
  static final int FRAGMENT_LIMIT = 200;
  static final int MAX_FILE_IO_LENGTH = 4 * 1024 * 1024;

  /** Five threads of each node and four of the client spin. */
  private static final boolean HAS_SPARE_CORES = Runtime.getRuntime().availableProcessors() >= 24;

  private static final int SOCKET_BUFFER_LENGTH = 4 * 1024 * 1024;

  private AeronTuning() {}

  static IdleStrategy createIdleStrategy() {
    return HAS_SPARE_CORES ? new BusySpinIdleStrategy() : new BackoffIdleStrategy();
  }

  static MediaDriver.Context configureDriver(MediaDriver.Context context) {
    return context
        .threadingMode(HAS_SPARE_CORES ? ThreadingMode.DEDICATED : ThreadingMode.SHARED)
        .senderIdleStrategy(createIdleStrategy())
        .receiverIdleStrategy(createIdleStrategy())
        .socketRcvbufLength(SOCKET_BUFFER_LENGTH)
        .socketSndbufLength(SOCKET_BUFFER_LENGTH)
        .initialWindowLength(SOCKET_BUFFER_LENGTH / 2)
        .termBufferSparseFile(false)
        .dirDeleteOnStart(true)
        .dirDeleteOnShutdown(true);
  }
}
