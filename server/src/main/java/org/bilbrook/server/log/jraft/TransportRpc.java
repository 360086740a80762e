package org.bilbrook.server.log.jraft;

import com.alipay.sofa.jraft.ReplicatorGroup;
import com.alipay.sofa.jraft.error.InvokeTimeoutException;
import com.alipay.sofa.jraft.error.RemotingException;
import com.alipay.sofa.jraft.option.RpcOptions;
import com.alipay.sofa.jraft.rpc.*;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequestHeader;
import com.alipay.sofa.jraft.rpc.impl.ConnectionClosedEventListener;
import com.alipay.sofa.jraft.util.Endpoint;
import com.alipay.sofa.jraft.util.SPI;
import com.google.protobuf.Message;
import java.nio.charset.StandardCharsets;
import java.util.*;
import java.util.concurrent.*;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.Agent;
import org.bilbrook.server.log.LogMembership;
import org.bilbrook.transport.ConnectionHandler;
import org.bilbrook.transport.Network;
import org.bilbrook.transport.ReconnectingLink;

/** JRaft's RPC client and server on one {@link Network} thread; one instance for each process. */
public final class TransportRpc implements Agent, RpcClient {
  private static final int MAX_MESSAGE_LENGTH = 32 << 20;
  private static volatile TransportRpc instance;

  /** Found by JRaft's service loader, in preference to Bolt. */
  @SPI(priority = 10)
  public static final class Factory implements RaftRpcFactory {
    @Override
    public void registerProtobufSerializer(String className, Object... arguments) {}

    @Override
    public RpcClient createRpcClient(ConfigHelper<RpcClient> helper) {
      return instance;
    }

    @Override
    public RpcServer createRpcServer(Endpoint endpoint, ConfigHelper<RpcServer> helper) {
      return instance.new Server();
    }
  }

  private record Call(InvokeCallback callback, long deadlineNs, Endpoint endpoint) {
    void complete(Object result, Throwable error) {
      Executor executor = callback.executor();
      if (executor == null) {
        callback.complete(result, error);
      } else {
        executor.execute(() -> callback.complete(result, error));
      }
    }
  }

  private final Network network;
  private final Map<Endpoint, ReconnectingLink> links = new HashMap<>();
  private final Set<Endpoint> connected = ConcurrentHashMap.newKeySet();
  private final Map<String, RpcProcessor<Object>> processors = new ConcurrentHashMap<>();
  private final List<ConnectionClosedEventListener> closeListeners = new CopyOnWriteArrayList<>();
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final Map<Long, Call> calls = new HashMap<>();
  private long nextCallId;

  TransportRpc(Network network, LogMembership membership) {
    this.network = network;
    network.listen(
        membership.getLocalMember().logAddress(), membership.serverSecurity(), Session::new);
    for (LogMembership.Member peer : membership.getPeers()) {
      Endpoint endpoint = JRaftEngine.getPeerId(peer).getEndpoint();
      links.put(
          endpoint,
          new ReconnectingLink(
              network,
              peer.logAddress(),
              membership.clientSecurity().apply(peer.name()),
              new ReplyHandler(endpoint)));
    }
    instance = this;
  }

  @Override
  public int doWork() {
    int workCount = 0;
    for (Runnable task; (task = tasks.poll()) != null; workCount++) {
      task.run();
    }
    for (ReconnectingLink link : links.values()) {
      workCount += link.doWork();
    }
    long nowNs = System.nanoTime();
    calls.values().removeIf(call -> failIf(call, nowNs > call.deadlineNs()));
    return workCount;
  }

  @Override
  public String roleName() {
    return "jraft-rpc";
  }

  @Override
  public boolean init(RpcOptions options) {
    return true;
  }

  @Override
  public void shutdown() {}

  @Override
  public boolean checkConnection(Endpoint endpoint) {
    return connected.contains(endpoint);
  }

  @Override
  public boolean checkConnection(Endpoint endpoint, boolean createIfAbsent) {
    return checkConnection(endpoint);
  }

  @Override
  public void closeConnection(Endpoint endpoint) {}

  @Override
  public void registerConnectEventListener(ReplicatorGroup group) {}

  /** JRaft calls this only to probe an endpoint that is not connected. */
  @Override
  public Object invokeSync(Endpoint endpoint, Object request, InvokeContext context, long timeoutMs)
      throws RemotingException {
    throw new RemotingException(endpoint + " is not connected");
  }

  @Override
  public void invokeAsync(
      Endpoint endpoint,
      Object request,
      InvokeContext context,
      InvokeCallback callback,
      long timeoutMs) {
    byte[] body = ((Message) request).toByteArray();
    var call = new Call(callback, System.nanoTime() + timeoutMs * 1_000_000, endpoint);
    submit(
        () -> {
          var connection = links.get(endpoint).getConnection();
          if (!failIf(call, connection == null || !send(connection, ++nextCallId, request, body))) {
            calls.put(nextCallId, call);
          }
        });
  }

  private static boolean failIf(Call call, boolean hasFailed) {
    if (hasFailed) {
      call.complete(null, new InvokeTimeoutException("no reply from " + call.endpoint()));
    }
    return hasFailed;
  }

  private void submit(Runnable task) {
    tasks.add(task);
    network.wakeup();
  }

  private static boolean send(
      org.bilbrook.transport.Connection connection, long callId, Object message, byte[] body) {
    byte[] name = message.getClass().getName().getBytes(StandardCharsets.US_ASCII);
    int length = 12 + name.length + body.length;
    MutableDirectBuffer buffer = connection.claim(length);
    if (buffer == null) {
      return false;
    }
    buffer.putLong(0, callId);
    buffer.putInt(8, name.length);
    buffer.putBytes(12, name);
    buffer.putBytes(12 + name.length, body);
    connection.commit(length);
    connection.flush();
    return true;
  }

  private static Message decode(DirectBuffer buffer, int offset, int length) {
    String name = buffer.getStringAscii(offset + 8);
    byte[] body = new byte[length - 12 - name.length()];
    buffer.getBytes(offset + 12 + name.length(), body);
    return ProtobufMsgFactory.newMessageByJavaClassName(name, body);
  }

  private final class ReplyHandler implements ConnectionHandler {
    private final Endpoint endpoint;

    ReplyHandler(Endpoint endpoint) {
      this.endpoint = endpoint;
    }

    @Override
    public void onConnected(org.bilbrook.transport.Connection connection) {
      connected.add(endpoint);
    }

    @Override
    public void onMessage(
        org.bilbrook.transport.Connection connection,
        DirectBuffer buffer,
        int offset,
        int length,
        long receiveTimeNs) {
      Call call = calls.remove(buffer.getLong(offset));
      if (call != null) {
        call.complete(decode(buffer, offset, length), null);
      }
    }

    @Override
    public void onClosed(org.bilbrook.transport.Connection connection, String reason) {
      connected.remove(endpoint);
      calls.values().removeIf(call -> failIf(call, call.endpoint().equals(endpoint)));
    }
  }

  private final class Session implements ConnectionHandler, Connection {
    private final org.bilbrook.transport.Connection connection;
    private final Map<String, Object> attributes = new ConcurrentHashMap<>();

    Session(org.bilbrook.transport.Connection connection) {
      this.connection = connection;
      connection.setMaxMessageLength(MAX_MESSAGE_LENGTH);
    }

    @Override
    public void onMessage(
        org.bilbrook.transport.Connection source,
        DirectBuffer buffer,
        int offset,
        int length,
        long receiveTimeNs) {
      Message request = decode(buffer, offset, length);
      RpcProcessor<Object> processor = processors.get(request.getClass().getName());
      var context = new Context(this, buffer.getLong(offset));
      Executor executor = processor.executor();
      if (request instanceof AppendEntriesRequest append) {
        var header =
            AppendEntriesRequestHeader.newBuilder()
                .setGroupId(append.getGroupId())
                .setPeerId(append.getPeerId())
                .setServerId(append.getServerId())
                .build();
        executor = processor.executorSelector().select(processor.interest(), header);
      }
      (executor == null ? ForkJoinPool.commonPool() : executor)
          .execute(() -> processor.handleRequest(context, request));
    }

    @Override
    public void onClosed(org.bilbrook.transport.Connection source, String reason) {
      closeListeners.forEach(listener -> listener.onClosed(source.getPeerName(), this));
    }

    @Override
    public Object getAttribute(String key) {
      return attributes.get(key);
    }

    @Override
    public void setAttribute(String key, Object value) {
      attributes.put(key, value);
    }

    @Override
    public Object setAttributeIfAbsent(String key, Object value) {
      return attributes.putIfAbsent(key, value);
    }

    @Override
    public void close() {
      submit(() -> connection.close("closed by JRaft"));
    }
  }

  private final class Context implements RpcContext {
    private final Session session;
    private final long callId;

    Context(Session session, long callId) {
      this.session = session;
      this.callId = callId;
    }

    @Override
    public void sendResponse(Object response) {
      byte[] body = ((Message) response).toByteArray();
      submit(() -> send(session.connection, callId, response, body));
    }

    @Override
    public Connection getConnection() {
      return session;
    }

    @Override
    public String getRemoteAddress() {
      return session.connection.getPeerName();
    }
  }

  private final class Server implements RpcServer {
    @Override
    public void registerConnectionClosedEventListener(ConnectionClosedEventListener listener) {
      closeListeners.add(listener);
    }

    @Override
    @SuppressWarnings("unchecked")
    public void registerProcessor(RpcProcessor<?> processor) {
      processors.put(processor.interest(), (RpcProcessor<Object>) processor);
    }

    @Override
    public int boundPort() {
      return -1;
    }

    @Override
    public boolean isStarted() {
      return true;
    }

    @Override
    public boolean init(Void options) {
      return true;
    }

    @Override
    public void shutdown() {}
  }
}
