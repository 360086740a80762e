package org.bilbrook.transport;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketException;
import java.net.StandardSocketOptions;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@Timeout(30)
@EnabledOnOs(OS.LINUX)
class ConnectionTimestampsTest {
  @Test
  void reportsResetAsError() {
    assertThrows(SocketException.class, () -> readAfterClose(true));
  }

  @Test
  void reportsOrderlyCloseAsEndOfStream() throws IOException {
    assertEquals(-1, readAfterClose(false));
  }

  private static int readAfterClose(boolean isReset) throws IOException {
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    try (var server = ServerSocketChannel.open().bind(address);
        var channel = SocketChannel.open(server.getLocalAddress())) {
      ConnectionTimestamps timestamps = ConnectionTimestamps.tryEnable(channel, new IoBuffers());
      try (SocketChannel peer = server.accept()) {
        peer.setOption(StandardSocketOptions.SO_LINGER, isReset ? 0 : -1);
      }
      return timestamps.readStream();
    }
  }
}
