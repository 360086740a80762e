package org.bilbrook.client.participant;

import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.AgentTerminationException;
import org.bilbrook.client.Credentials;
import org.bilbrook.transport.EventLoop;
import org.bilbrook.transport.IdlePolicy;
import org.bilbrook.transport.Network;
import org.bilbrook.transport.NioNetwork;
import org.jspecify.annotations.Nullable;

/**
 * Receives every batch exactly once and in order, each marked on time or late. It moves to another
 * relay and replays what it missed without help from the application.
 *
 * <p>{@link #start} runs the client on its own thread; its getters and {@link #close} are then
 * thread-safe. A client from the constructor is embedded: the caller polls the network and calls
 * {@link #doWork} and every other method on that one thread, for any number of clients.
 */
public final class ParticipantClient implements Agent, AutoCloseable {
  /** An own thread polls instead of blocking when a held batch is due within this time. */
  private static final long POLLING_LEAD_NS = TimeUnit.MILLISECONDS.toNanos(2);

  private final String firm;
  private final Network network;
  private final FeedHistory history;
  private final FeedReporter reporter;
  private final RelayConnector connector;
  private volatile @Nullable EventLoop eventLoop;

  /**
   * Creates an embedded client, which connects in its first {@link #doWork}.
   *
   * @param network also supplies the monotonic clock; the client does not close it
   * @param decryptor used only on this client's thread
   */
  public ParticipantClient(
      Credentials credentials,
      ParticipantSettings settings,
      Network network,
      BatchDecryptor decryptor,
      FeedListener listener) {
    if (credentials.relays().isEmpty()) {
      throw new IllegalArgumentException(
          "the credentials of firm " + credentials.firm() + " list no relay");
    }
    firm = credentials.firm();
    this.network = network;
    history = new FeedHistory(firm, settings, decryptor);
    reporter =
        new FeedReporter(settings, network.getClock(), history, listener, this::closeConnections);
    connector = new RelayConnector(credentials, settings, network, decryptor, history, reporter);
  }

  /** Starts a client on its own thread, on which {@code listener} is called. */
  public static ParticipantClient start(
      Credentials credentials, ParticipantSettings settings, FeedListener listener) {
    return start(credentials, settings, listener, new NioNetwork());
  }

  /** Starts a client on its own thread, which polls {@code network} and closes it at the end. */
  public static ParticipantClient start(
      Credentials credentials,
      ParticipantSettings settings,
      FeedListener listener,
      Network network) {
    // With topics the batches are short, and the warm-up would only delay the first.
    var decryptor = new BatchDecryptor(settings.topics() == null);
    ParticipantClient client;
    try {
      client = new ParticipantClient(credentials, settings, network, decryptor, listener);
    } catch (RuntimeException e) {
      network.close();
      throw e;
    }
    client.eventLoop =
        EventLoop.start(
            client.roleName(),
            network,
            IdlePolicy.EVENT_DRIVEN,
            client.reporter::failWith,
            List.of(client));
    return client;
  }

  public FeedState getState() {
    return reporter.getState();
  }

  /**
   * Returns the first sequence number that the listener has not processed. To resume after a start
   * at snapshots, use {@link Delivery#getPosition}.
   */
  public long getNextSequence() {
    return reporter.getNextSequence();
  }

  /** Returns the first batch that the listener has not processed, or 0 before the stream starts. */
  public long getNextBatchNumber() {
    return reporter.getNextBatchNumber();
  }

  /** Returns the name of the relay in use, or of the one being tried. */
  public String getRelayName() {
    return connector.getRelayName();
  }

  /** Returns the time on the network's clock before which {@link #doWork} has nothing to do. */
  public long getNextDeadlineNs() {
    return connector.getNextDeadlineNs();
  }

  @Override
  public int doWork() {
    if (getState() == FeedState.CLOSED && eventLoop != null) {
      throw new AgentTerminationException();
    }
    long nowNs = network.getClock().nanoTime();
    int workCount = doWork(nowNs);
    long holdNs = connector.getHoldEndTimeNs() - nowNs;
    boolean isHolding = holdNs > 0 && holdNs < POLLING_LEAD_NS;
    return workCount + (isHolding && eventLoop != null ? 1 : 0);
  }

  /** Runs the timers, given a recent reading of the network's clock. */
  public int doWork(long nowNs) {
    if (nowNs - getNextDeadlineNs() < 0 || getState() == FeedState.CLOSED) {
      return 0;
    }
    long batchNumber = history.getNextBatchNumber();
    connector.doWork(nowNs);
    return (int) (history.getNextBatchNumber() - batchNumber);
  }

  @Override
  public String roleName() {
    return "participant-" + firm;
  }

  @Override
  public void onClose() {
    reporter.closeFeed("closed by the application");
  }

  /** Ends the feed. No batch is delivered after this call returns. */
  @Override
  public void close() {
    EventLoop loop = eventLoop;
    reporter.stopDeliveries();
    if (loop == null) {
      onClose();
    } else {
      loop.close();
    }
  }

  private void closeConnections(String reason) {
    connector.close(reason);
  }
}
