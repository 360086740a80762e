package org.bilbrook.server.node.admin;

import com.fasterxml.jackson.core.type.TypeReference;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.Agent;
import org.bilbrook.protocol.sbe.admin.CommandRequestDecoder;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.ConnectionHandler;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the commands that arrive on operators' connections, and sends their replies. */
public final class CommandDispatcher implements Agent, ConnectionHandler {
  /** Starts the error for a command that the node lacks, in every release. */
  static final String UNKNOWN_COMMAND_PREFIX = "no command ";

  private static final Logger LOG = LoggerFactory.getLogger(CommandDispatcher.class);

  private final Executor executor;
  private final AdminCodec codec = new AdminCodec();
  private final Map<String, AdminCommand> commands = new ConcurrentSkipListMap<>();
  private final Queue<Runnable> pendingReplies = new ConcurrentLinkedQueue<>();
  private volatile Runnable wakeup = () -> {};

  /** Creates a dispatcher; {@code executor} bounds the number of commands in progress. */
  public CommandDispatcher(Executor executor) {
    this.executor = executor;
  }

  /** Sets the action that wakes the thread of {@link #doWork} when a reply is ready. */
  public void setWakeup(Runnable wakeup) {
    this.wakeup = wakeup;
  }

  /** Adds a command. Thread-safe. */
  public void addCommand(String name, AdminCommand command) {
    if (commands.putIfAbsent(name, command) != null) {
      throw new IllegalStateException("admin command " + name + " is already registered");
    }
  }

  @Override
  public void onConnected(Connection connection) {
    connection.setMaxMessageLength(AdminCodec.MAX_MESSAGE_LENGTH);
  }

  @Override
  public void onMessage(
      Connection connection, DirectBuffer buffer, int offset, int length, long receiveTimeNs) {
    codec.readHeader(buffer, offset, length);
    CommandRequestDecoder request = codec.readBody(new CommandRequestDecoder());
    long requestId = request.requestId();
    String name = AdminCodec.readText(request::wrapCommand);
    byte[] arguments = AdminCodec.readBytes(request::wrapArguments);
    try {
      executor.execute(() -> runCommand(connection, requestId, name, arguments));
    } catch (RejectedExecutionException e) {
      enqueueError(connection, requestId, "too many admin commands are in progress");
    }
  }

  @Override
  public int doWork() {
    int workCount = 0;
    for (Runnable reply; (reply = pendingReplies.poll()) != null; workCount++) {
      reply.run();
    }
    return workCount;
  }

  @Override
  public String roleName() {
    return "command-dispatcher";
  }

  private void runCommand(Connection connection, long requestId, String name, byte[] arguments) {
    AdminCommand command = commands.get(name);
    if (command == null) {
      enqueueError(
          connection,
          requestId,
          UNKNOWN_COMMAND_PREFIX + name + "; this node has " + commands.keySet());
      return;
    }
    try {
      Object result =
          command.executeCommand(
              AdminJson.MAPPER.readValue(arguments, new TypeReference<Map<String, String>>() {}));
      byte[] body = AdminJson.MAPPER.writeValueAsBytes(result);
      enqueueReply(connection, requestId, false, body);
    } catch (Exception e) {
      Throwable cause = e instanceof ExecutionException && e.getCause() != null ? e.getCause() : e;
      LOG.warn("admin command {} failed: {}", name, cause.toString());
      String message = cause.getMessage();
      enqueueError(connection, requestId, message == null ? cause.toString() : message);
    }
  }

  private void enqueueError(Connection connection, long requestId, String message) {
    enqueueReply(connection, requestId, true, message.getBytes(StandardCharsets.UTF_8));
  }

  private void enqueueReply(Connection connection, long requestId, boolean isError, byte[] body) {
    pendingReplies.add(() -> codec.sendReply(connection, requestId, isError, body));
    wakeup.run();
  }
}
