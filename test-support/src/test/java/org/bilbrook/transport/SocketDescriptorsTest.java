package org.bilbrook.transport;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardProtocolFamily;
import java.nio.channels.DatagramChannel;
import java.nio.channels.NetworkChannel;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class SocketDescriptorsTest {
  @Test
  void searchAgreesWithAccessorOfJdk() throws IOException, ReflectiveOperationException {
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    try (var listener = ServerSocketChannel.open().bind(address);
        var client = SocketChannel.open(listener.getLocalAddress());
        var accepted = listener.accept();
        var ipv4Client = SocketChannel.open(StandardProtocolFamily.INET);
        var unconnected = DatagramChannel.open().bind(address);
        var connected = DatagramChannel.open().connect(unconnected.getLocalAddress())) {
      ipv4Client.connect(listener.getLocalAddress());
      // It shares its local address with `accepted`.
      try (var secondAccepted = listener.accept()) {
        for (NetworkChannel channel :
            List.<NetworkChannel>of(
                client, accepted, ipv4Client, secondAccepted, unconnected, connected)) {
          Object expected =
              Class.forName("sun.nio.ch.SelChImpl").getMethod("getFDVal").invoke(channel);
          assertEquals(expected, SocketDescriptors.searchDescriptors(channel), channel.toString());
        }
      }
    }
  }

  @Test
  void findsNoDescriptorOfClosedChannel() throws IOException {
    DatagramChannel channel = DatagramChannel.open().bind(null);
    channel.close();

    assertEquals(SocketDescriptors.NOT_FOUND, SocketDescriptors.searchDescriptors(channel));
  }
}
