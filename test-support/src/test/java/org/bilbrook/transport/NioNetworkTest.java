package org.bilbrook.transport;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import javax.net.ssl.SSLSocket;
import org.agrona.CloseHelper;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.CachedNanoClock;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.protocol.FormatException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class NioNetworkTest {
  private static final TestCertificates CA = new TestCertificates();
  private static final TlsMaterial SERVER_MATERIAL = CA.createMaterial("server");
  private static final Security SERVER = Security.forServer(SERVER_MATERIAL);
  private static final Security CLIENT = Security.forClient(CA.createAnonymousMaterial(), "server");
  private static final Security NODE_SERVER = Security.forMutualServer(SERVER_MATERIAL);
  private static final Security NODE_CLIENT =
      Security.forClient(CA.createMaterial("node"), "server");
  private static final InetSocketAddress ANY_PORT =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
  private static final UnsafeBuffer MESSAGE = new UnsafeBuffer(new byte[] {1, 2, 3});

  private final CachedNanoClock clock = new CachedNanoClock();
  private NioNetwork network = new NioNetwork(clock);
  private final RecordingHandler server = new RecordingHandler();
  private final RecordingHandler client = new RecordingHandler();

  @AfterEach
  void closeNetwork() {
    network.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deliversMessagesOfAllLengthsInOrderUnderBackpressure(boolean isTls) {
    Connection connection = connectPair(isTls);
    connection.setMaxQueuedBytes(1 << 20);
    var random = new Random(1);
    var expectedMessages = new ArrayList<byte[]>();
    for (int i = 0; i < 600; i++) {
      var message = new byte[random.nextInt(1 << (1 + random.nextInt(20)))];
      random.nextBytes(message);
      expectedMessages.add(message);
      DirectBuffer source =
          random.nextBoolean() ? copyToDirect(message) : new UnsafeBuffer(message);
      int split = Math.min(message.length, random.nextInt(3) * 8);
      waitUntil(() -> connection.send(source, 0, split, source, split, message.length - split));
    }

    waitUntil(() -> server.messages.size() == expectedMessages.size());

    assertArrayEquals(expectedMessages.toArray(), server.messages.toArray());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deliversSharedBodiesInOrderWithOtherMessages(boolean isTls) {
    Connection connection = connectPair(isTls);
    var random = new Random(1);
    var expectedMessages = new ArrayList<byte[]>();
    for (int i = 0; i < 400; i++) {
      var message = new byte[random.nextInt(1 << (1 + random.nextInt(20)))];
      random.nextBytes(message);
      expectedMessages.add(message);
      DirectBuffer source =
          random.nextBoolean() ? copyToDirect(message) : new UnsafeBuffer(message);
      int split = Math.min(message.length, random.nextInt(3) * 8);
      var body = new SharedBody(source, split, message.length - split, () -> true);
      boolean isShared = random.nextBoolean();
      waitUntil(
          () ->
              isShared
                  ? connection.sendShared(source, 0, split, body)
                  : connection.send(source, 0, message.length));
    }
    connection.closeAfterFlush("done");

    waitUntil(() -> !server.closeReasons.isEmpty());

    assertArrayEquals(expectedMessages.toArray(), server.messages.toArray());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void holdsOnePartOfSharedBodyAndClosesIfItChanges(boolean isChanged) {
    Connection connection = connectPair(false);
    server.getConnection().setMaxMessageLength(64 << 20);
    server.getConnection().setReadEnabled(false);
    var source = new UnsafeBuffer(new byte[48 << 20]);
    var isIntact = new AtomicBoolean(true);
    connection.sendShared(
        source, 0, 0, new SharedBody(source, 0, source.capacity(), isIntact::get));
    network.poll();
    assertEquals(SharedBody.PART_LENGTH, connection.getQueueCapacity());

    isIntact.set(!isChanged);
    server.getConnection().setReadEnabled(true);
    waitUntil(() -> !server.closeReasons.isEmpty() || !server.messages.isEmpty());

    assertEquals(isChanged ? 0 : 1, server.messages.size());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void handlerThatSuspendsAfterEachMessageKeepsBackpressure(boolean isTls) {
    Connection connection = connectPair(isTls);
    Connection receiver = server.getConnection();
    receiver.setHandler((source, buffer, offset, length, timeNs) -> source.setReadEnabled(false));
    connection.setMaxQueuedBytes(1 << 20);
    var message = new UnsafeBuffer(new byte[1000]);
    long sentBytes = 0;

    for (int cycle = 0; cycle < 1000; cycle++) {
      while (connection.send(message, 0, message.capacity())) {
        sentBytes += message.capacity();
      }
      receiver.setReadEnabled(true);
      network.poll();
    }

    // One megabyte was consumed; the rest is the send queue and the kernel's socket buffers.
    assertTrue(sentBytes < 48 << 20, "sentBytes is " + sentBytes);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rejectsSendsAtQueueLimitWhilePeerDoesNotRead(boolean isTls) {
    Connection connection = connectPair(isTls);
    server.getConnection().setReadEnabled(false);
    connection.setMaxQueuedBytes(100_000);
    var message = new UnsafeBuffer(new byte[30_000]);
    int sentCount = 0;
    while (connection.send(message, 0, message.capacity())) {
      sentCount++;
      network.poll();
    }
    assertTrue(connection.getQueuedBytes() <= 101_000);
    assertEquals(0, server.messages.size());

    server.getConnection().setReadEnabled(true);
    connection.closeAfterFlush("done");
    waitUntil(() -> !server.closeReasons.isEmpty() && !client.closeReasons.isEmpty());

    assertEquals(sentCount, server.messages.size());
    assertEquals(List.of("closed by peer"), server.closeReasons);
    assertEquals(List.of("done"), client.closeReasons);
  }

  @Test
  void queuesMessagesSentBeforeHandshakeAndReportsReceiveTime() {
    clock.update(42);
    int port = listen(SERVER).getPort();
    var unresolved = InetSocketAddress.createUnresolved(ANY_PORT.getHostString(), port);

    assertTrue(network.connect(unresolved, CLIENT, client).send(MESSAGE, 0, 3));
    waitUntil(() -> !server.messages.isEmpty());

    assertEquals(List.of(42L), server.receiveTimesNs);
    assertEquals("server", client.getConnection().getPeerName());
    assertNull(server.getConnection().getPeerName());
  }

  @Test
  void claimedSpaceRevealsNoEarlierMessage() {
    Connection connection = connectPair(false);
    connection.send(MESSAGE, 0, 3);
    connection.flush();

    connection.claim(8).putByte(0, (byte) 9);
    connection.commit(3);
    waitUntil(() -> server.messages.size() == 2);

    assertArrayEquals(new byte[] {9, 0, 0}, server.messages.get(1));
  }

  @Test
  void reportsClientNameUnderMutualTls() {
    InetSocketAddress address = listen(Security.forMutualServer(SERVER_MATERIAL));

    network.connect(address, Security.forClient(CA.createMaterial("node-2"), "server"), client);
    waitUntil(() -> !server.connections.isEmpty());

    assertEquals("node-2", server.getConnection().getPeerName());
  }

  @Test
  void rejectsClientsWithoutCertificateOfClusterCa() {
    InetSocketAddress address = listen(Security.forMutualServer(SERVER_MATERIAL));
    TlsMaterial foreign = new TestCertificates().createMaterial("node-2", CA);

    network.connect(address, CLIENT, client).send(MESSAGE, 0, 3);
    network.connect(address, Security.forClient(foreign, "server"), client).send(MESSAGE, 0, 3);
    waitUntil(() -> client.closeReasons.size() == 2);

    assertEquals(List.of(), server.connections);
  }

  @Test
  void rejectsServerWithUnexpectedName() {
    network.connect(listen(SERVER), Security.forClient(SERVER_MATERIAL, "other"), client);

    assertClosedWith(client, "names 'server', expected 'other'");
    assertEquals(List.of(), client.connections);
  }

  @Test
  void rejectsServerOfForeignCa() {
    TlsMaterial foreign = new TestCertificates().createMaterial("server");

    network.connect(listen(Security.forServer(foreign)), CLIENT, client);

    assertClosedWith(client, "TLS handshake failed");
    assertEquals(List.of(), client.connections);
  }

  @Test
  void timesOutHandshakeWithSilentPeer() {
    network.connect(listen(Security.PLAIN), CLIENT, client);
    waitUntil(() -> !server.connections.isEmpty());
    server.getConnection().setReadEnabled(false);
    network.poll();

    clock.advance(NioConnection.CONNECT_TIMEOUT_NS);

    assertClosedWith(client, "timed out after 10000 ms");
  }

  @Test
  void closesPlainClientOfTlsListenerAndKeepsServing() {
    InetSocketAddress address = listen(SERVER);
    var request = new UnsafeBuffer("GET / HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
    var rejected = new RecordingHandler();

    network.connect(address, Security.PLAIN, rejected).send(request, 0, request.capacity());
    network.connect(address, CLIENT, client);
    waitUntil(() -> !rejected.closeReasons.isEmpty() && !server.connections.isEmpty());

    assertEquals(1, server.connections.size());
  }

  @Test
  void closesOnOversizedFrameWithBothLengths() {
    Connection connection = connectPair(false);
    server.getConnection().setMaxMessageLength(2);

    connection.send(MESSAGE, 0, 3);

    assertClosedWith(server, "frame length 3 exceeds the maximum message length 2");
  }

  @Test
  void closesOnlyTheConnectionWhoseHandlerThrows() {
    Connection healthy = connectPair(false);
    Connection failing = network.connect(healthy.getRemoteAddress(), Security.PLAIN, client);
    waitUntil(() -> server.connections.size() == 2);
    var thrower =
        new RecordingHandler() {
          @Override
          public void onMessage(Connection source, DirectBuffer b, int o, int l, long timeNs) {
            throw new IllegalArgumentException("unknown template");
          }
        };
    server.getConnection().setHandler(thrower);

    failing.send(MESSAGE, 0, 3);
    assertClosedWith(thrower, "unknown template");
    healthy.send(MESSAGE, 0, 3);

    waitUntil(() -> server.messages.size() == 1);
    assertTrue(healthy.isConnected());
  }

  @Test
  void propagatesBrokenInvariantButNotMalformedInputBetweenNodes() {
    var brokenInvariant = new IllegalStateException("the horizon decreased");
    var errors =
        new ArrayDeque<>(List.of(new FormatException("unknown template"), brokenInvariant));
    ConnectionHandler thrower =
        (source, buffer, offset, length, timeNs) -> {
          throw errors.remove();
        };
    InetSocketAddress address =
        network.listen(ANY_PORT, NODE_SERVER, connection -> thrower).getLocalAddress();

    network.connect(address, NODE_CLIENT, client).send(MESSAGE, 0, 3);
    waitUntil(() -> client.closeReasons.size() == 1);

    network.connect(address, NODE_CLIENT, client).send(MESSAGE, 0, 3);
    assertEquals(
        brokenInvariant,
        assertThrows(
            RuntimeException.class, () -> waitUntil(() -> client.closeReasons.size() == 2)));
  }

  @Test
  void completesNodeHandshakeWhileFirmHandshakesAreQueued() {
    var firmSteps = new ArrayDeque<Runnable>();
    replaceNetwork(
        new NetworkExecutors(Runnable::run, firmSteps::add, NetworkExecutors.SHARED.resolver()));

    Connection firm = network.connect(listen(SERVER), CLIENT, client);
    Connection node = network.connect(listen(NODE_SERVER), NODE_CLIENT, client);
    waitUntil(() -> !server.connections.isEmpty() || firmSteps.size() > 1);

    assertTrue(node.isConnected());
    assertFalse(firm.isConnected());
  }

  @Test
  void resumesTlsSessionOfFirmWithoutCertificate() {
    Security security = Security.forClient(CA.createAnonymousMaterial(), "server");
    int fullLength = measureServerFlightLength(security);
    InetSocketAddress address = listen(SERVER);

    for (int connectionCount = 0; connectionCount < 2; connectionCount++) {
      Connection connection = network.connect(address, security, client);
      waitUntil(connection::isConnected);
      assertEquals("server", connection.getPeerName());
      int index = connectionCount;
      waitUntil(() -> server.connections.size() > index);
      // The session ticket precedes this message.
      server.connections.get(index).send(MESSAGE, 0, 3);
      waitUntil(() -> client.messages.size() > index);
    }

    int resumedLength = measureServerFlightLength(security);
    assertTrue(resumedLength < fullLength / 2, resumedLength + " of " + fullLength + " bytes");
  }

  private static int measureServerFlightLength(Security clientSecurity) {
    var clientHandshake = new TlsHandshake(clientSecurity);
    clientHandshake.runStep();
    var serverHandshake = new TlsHandshake(SERVER);
    serverHandshake.input.append(clientHandshake.output.getContent());
    serverHandshake.runStep();
    assertNull(serverHandshake.getFailure());
    return serverHandshake.output.getSize();
  }

  @Test
  void acceptsPlaintextConnectionWhileHandshakesWait() {
    var steps = new ArrayDeque<Runnable>();
    replaceNetwork(
        new NetworkExecutors(Runnable::run, steps::add, NetworkExecutors.SHARED.resolver()));
    Listener listener = network.listen(ANY_PORT, SERVER, connection -> server);
    var lengths = new ArrayList<Integer>();
    listener.acceptPlaintext(_ -> (_, _, _, length, _) -> lengths.add(length));
    network.connect(listener.getLocalAddress(), CLIENT, client);
    waitUntil(() -> !steps.isEmpty());
    steps.remove().run();
    waitUntil(() -> !steps.isEmpty());

    network
        .connect(listener.getLocalAddress(), Security.PLAIN, new RecordingHandler())
        .send(new UnsafeBuffer(new byte[58]), 0, 58);

    waitUntil(() -> !lengths.isEmpty());
    assertEquals(List.of(58), lengths);
  }

  @Test
  void floodFromOneAddressDoesNotPrecedeHandshakeOfAnother() throws IOException {
    int floodCount = 64;
    var steps = new ArrayDeque<Runnable>();
    replaceNetwork(
        new NetworkExecutors(Runnable::run, steps::add, NetworkExecutors.SHARED.resolver()));
    InetSocketAddress address = listen(SERVER);
    var engine = CLIENT.createEngine();
    ByteBuffer hello = ByteBuffer.allocate(engine.getSession().getPacketBufferSize());
    engine.wrap(ByteBuffer.allocate(0), hello);
    var sockets = new ArrayList<Socket>();
    try {
      for (int index = 0; index <= floodCount; index++) {
        InetAddress source = InetAddress.getByName(index < floodCount ? "127.0.0.2" : "127.0.0.1");
        sockets.add(new Socket(address.getAddress(), address.getPort(), source, 0));
        sockets.get(index).getOutputStream().write(hello.array(), 0, hello.position());
        network.poll();
      }
      int stepCount = 0;
      while (sockets.get(floodCount).getInputStream().available() == 0) {
        if (!steps.isEmpty()) {
          steps.remove().run();
          stepCount++;
        }
        network.poll();
      }

      assertTrue(stepCount < floodCount / 2, "stepCount is " + stepCount);
    } finally {
      CloseHelper.quietCloseAll(sockets);
    }
  }

  @Test
  void resetsConnectionThatAcceptorDoesNotAdmitWithoutHandshake() {
    var acceptor =
        new Acceptor() {
          @Override
          public ConnectionHandler accept(Connection connection) {
            return server;
          }

          @Override
          public boolean admitConnection(InetSocketAddress remoteAddress) {
            return false;
          }
        };
    network.connect(network.listen(ANY_PORT, SERVER, acceptor).getLocalAddress(), CLIENT, client);
    waitUntil(() -> !client.closeReasons.isEmpty() || !client.connections.isEmpty());

    assertEquals(List.of(), client.connections);
    assertEquals(List.of(), server.connections);
  }

  @Test
  void floodFromOneAddressDoesNotCloseHandshakeOfAnother() throws IOException {
    var steps = new ArrayDeque<Runnable>();
    replaceNetwork(
        new NetworkExecutors(Runnable::run, steps::add, NetworkExecutors.SHARED.resolver()));
    InetSocketAddress address = listen(SERVER);
    network.connect(address, CLIENT, client);
    waitUntil(() -> !steps.isEmpty());
    InetAddress source = InetAddress.getByName("127.0.0.2");
    var sockets = new ArrayList<Socket>();
    try {
      while (sockets.size() < NioListener.MAX_HANDSHAKE_COUNT + 64) {
        sockets.add(new Socket(address.getAddress(), address.getPort(), source, 0));
        network.poll();
      }

      waitUntil(
          () -> {
            while (!steps.isEmpty()) {
              steps.remove().run();
            }
            return !server.connections.isEmpty() || !client.closeReasons.isEmpty();
          });

      assertEquals(List.of(), client.closeReasons);
    } finally {
      CloseHelper.quietCloseAll(sockets);
    }
  }

  @Test
  void connectsWhileLookupOfAnotherHostHangs() {
    var hungLookup = new CompletableFuture<InetAddress>();
    HostResolver.Lookup lookup =
        host -> host.equals("dead") ? hungLookup.join() : ANY_PORT.getAddress();
    var resolver = new HostResolver(lookup, task -> new Thread(task).start());
    replaceNetwork(new NetworkExecutors(Runnable::run, Runnable::run, resolver));
    int port = listen(SERVER).getPort();

    Connection dead = network.connect(HostResolver.createAddress("dead", port), CLIENT, client);
    Connection healthy =
        network.connect(HostResolver.createAddress("healthy", port), CLIENT, client);
    waitUntil(healthy::isConnected);

    assertFalse(dead.isConnected());
    hungLookup.complete(ANY_PORT.getAddress());
    waitUntil(dead::isConnected);
  }

  @Test
  void followsMovedHostAndKeepsLastAddressWhileLookupsFail() {
    var answers = new ArrayDeque<>(List.of("127.0.0.2", "127.0.0.3"));
    HostResolver.Lookup lookup =
        host -> {
          if (answers.isEmpty()) {
            throw new UnknownHostException(host);
          }
          return InetAddress.ofLiteral(answers.remove());
        };
    var resolver = new HostResolver(lookup, Runnable::run);

    for (String expected : List.of("127.0.0.2", "127.0.0.3", "127.0.0.3")) {
      var address = resolver.resolveAddress(HostResolver.createAddress("replica", 1)).join();
      assertEquals(expected, address.getAddress().getHostAddress());
    }
  }

  @Test
  void refusesNodeWithOtherMembershipClaims() {
    var three = new MembershipClaims(Map.of("replica count", "3"), Map.of("replica count", "3"));
    var five = new MembershipClaims(Map.of("replica count", "5"), Map.of("replica count", "5"));
    InetSocketAddress address = listen(Security.forMutualServer(SERVER_MATERIAL.withClaims(three)));

    network.connect(
        address, Security.forClient(SERVER_MATERIAL.withClaims(five), "server"), client);
    waitUntil(() -> !client.closeReasons.isEmpty() || !server.connections.isEmpty());
    assertEquals(List.of(), server.connections);
    assertClosedWith(client, "cluster file differs in one of: replica count=5");

    network.connect(
        address, Security.forClient(SERVER_MATERIAL.withClaims(three), "server"), client);
    waitUntil(() -> server.connections.size() == 1);
  }

  @Test
  void closesOldestIncompleteHandshakeAtLimit() {
    InetSocketAddress address = listen(SERVER);
    var oldest = new RecordingHandler();
    network.connect(address, Security.PLAIN, oldest);
    for (int index = 0; index < NioListener.MAX_HANDSHAKE_COUNT; index++) {
      waitUntil(network.connect(address, Security.PLAIN, client)::isConnected);
    }

    assertClosedWith(oldest, "closed by peer");
    assertEquals(List.of(), client.closeReasons);
  }

  @Test
  void reportsRefusedConnectAndBusyPort() {
    Listener listener = network.listen(ANY_PORT, Security.PLAIN, connection -> server);
    InetSocketAddress address = listener.getLocalAddress();
    var error =
        assertThrows(
            UncheckedIOException.class,
            () -> network.listen(address, Security.PLAIN, connection -> server));
    assertTrue(error.getMessage().contains(":" + address.getPort()));
    listener.close();
    network.poll();

    Connection connection = network.connect(address, Security.PLAIN, client);

    assertClosedWith(client, "refused");
    assertFalse(connection.send(MESSAGE, 0, 3));
  }

  @Test
  void servesStandardTlsSocketAcrossKeyUpdate() throws Exception {
    InetSocketAddress address = listen(SERVER);
    CompletableFuture<byte[]> reply = CompletableFuture.supplyAsync(() -> exchangeFrames(address));

    waitUntil(() -> server.messages.size() == 2);
    server.getConnection().send(MESSAGE, 0, 3);
    server.getConnection().closeAfterFlush("done");
    waitUntil(reply::isDone);

    assertArrayEquals(new byte[] {3, 0, 0, 0, 1, 2, 3}, reply.get());
  }

  @Test
  void limitedPollDefersAcceptedConnectionsAndStillReadsOpenedOnes() {
    int connectionCount = 5;
    InetSocketAddress address = listen(Security.PLAIN);
    for (int index = 0; index < connectionCount; index++) {
      network.connect(address, Security.PLAIN, client);
    }
    waitUntil(() -> client.connections.size() + server.connections.size() == 2 * connectionCount);
    var readers = new HashSet<Connection>();
    for (Connection accepted : server.connections) {
      accepted.setHandler(
          (source, buffer, offset, length, timeNs) -> clock.advance(readers.add(source) ? 1 : 0));
    }
    network.limitPollDuration(2);

    for (int expectedCount : new int[] {2, 4, 5}) {
      // Loopback delivers within the write.
      client.connections.forEach(connection -> connection.send(MESSAGE, 0, 3));
      server.connections.getFirst().send(MESSAGE, 0, 3);
      network.flush();
      client.messages.clear();
      network.poll();

      assertEquals(1, client.messages.size());
      assertEquals(expectedCount, readers.size());
      assertEquals(expectedCount < connectionCount, network.hasDeferredInput());
    }
  }

  @Test
  void limitedPollAcceptsConnectionsWithinLongPass() {
    int busyCount = 10;
    int newCount = 40;
    InetSocketAddress address = listen(Security.PLAIN);
    for (int index = 0; index < busyCount; index++) {
      network.connect(address, Security.PLAIN, client);
    }
    waitUntil(() -> client.connections.size() + server.connections.size() == 2 * busyCount);
    for (Connection accepted : server.connections) {
      accepted.setHandler((source, buffer, offset, length, timeNs) -> clock.advance(1));
    }
    network.limitPollDuration(1);
    client.connections.forEach(connection -> connection.send(MESSAGE, 0, 3));
    network.flush();
    network.poll();

    // Loopback completes the TCP handshake within the connect.
    for (int index = 0; index < newCount; index++) {
      network.connect(address, Security.PLAIN, client);
    }
    while (network.hasDeferredInput()) {
      network.poll();
    }

    assertEquals(busyCount + newCount, server.connections.size());
  }

  @Test
  void wakeupEndsWait() {
    network.wakeup();
    assertEquals(0, network.awaitAndPoll(TimeUnit.HOURS.toNanos(1)));

    var _ = CompletableFuture.runAsync(network::wakeup);
    assertEquals(0, network.awaitAndPoll(TimeUnit.HOURS.toNanos(1)));
  }

  private static byte[] exchangeFrames(InetSocketAddress address) {
    var factory = CA.createAnonymousMaterial().getContext().getSocketFactory();
    try (Socket socket = factory.createSocket(address.getAddress(), address.getPort())) {
      socket.getOutputStream().write(new byte[] {1, 0, 0, 0, 7});
      // On an established TLS 1.3 connection this sends a KeyUpdate that requests one in return.
      ((SSLSocket) socket).startHandshake();
      socket.getOutputStream().write(new byte[] {1, 0, 0, 0, 8});
      return socket.getInputStream().readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static DirectBuffer copyToDirect(byte[] message) {
    var buffer = new UnsafeBuffer(ByteBuffer.allocateDirect(message.length + 5), 5, message.length);
    buffer.putBytes(0, message);
    return buffer;
  }

  private void replaceNetwork(NetworkExecutors executors) {
    network.close();
    network = new NioNetwork(clock, executors);
  }

  private InetSocketAddress listen(Security security) {
    return network.listen(ANY_PORT, security, connection -> server).getLocalAddress();
  }

  private Connection connectPair(boolean isTls) {
    InetSocketAddress address = listen(isTls ? SERVER : Security.PLAIN);
    network.connect(address, isTls ? CLIENT : Security.PLAIN, client);
    waitUntil(() -> !client.connections.isEmpty() && !server.connections.isEmpty());
    return client.getConnection();
  }

  private void assertClosedWith(RecordingHandler handler, String expectedText) {
    waitUntil(() -> !handler.closeReasons.isEmpty());
    assertEquals(1, handler.closeReasons.size());
    assertTrue(handler.closeReasons.get(0).contains(expectedText), handler.closeReasons.get(0));
  }

  private void waitUntil(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      assertFalse(Thread.interrupted(), "the test timed out");
      network.awaitAndPoll(TimeUnit.MILLISECONDS.toNanos(1));
    }
  }
}
