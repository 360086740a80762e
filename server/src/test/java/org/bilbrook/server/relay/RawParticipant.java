package org.bilbrook.server.relay;

import java.io.ByteArrayOutputStream;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.DirectBuffer;
import org.bilbrook.client.Credentials;
import org.bilbrook.core.clock.Probe;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.protocol.sbe.feed.AttachEncoder;
import org.bilbrook.protocol.sbe.feed.HeartbeatDecoder;
import org.bilbrook.protocol.sbe.feed.KeyDecoder;
import org.bilbrook.protocol.sbe.feed.LogonEncoder;
import org.bilbrook.protocol.sbe.feed.LogonReplyDecoder;
import org.bilbrook.protocol.sbe.feed.ProgressEncoder;
import org.bilbrook.protocol.sbe.feed.RejectDecoder;
import org.bilbrook.protocol.sbe.feed.ReplayBatchDecoder;
import org.bilbrook.protocol.sbe.feed.ReplayEndDecoder;
import org.bilbrook.protocol.sbe.feed.ReplayRequestEncoder;
import org.bilbrook.protocol.sbe.feed.Status;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.ConnectionHandler;
import org.bilbrook.transport.Security;
import org.bilbrook.transport.SimulatedNetwork;
import org.bilbrook.transport.feed.FeedCodec;

/** Speaks the feed protocol without the client library, and records when it learns what. */
final class RawParticipant {
  /** One connection, and everything that it has received. */
  final class Link implements ConnectionHandler {
    final Connection connection;
    final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    final List<Status> statuses = new ArrayList<>();
    final byte[] ticket = new byte[AttachEncoder.ticketLength()];
    int dataPort;
    boolean isClosed;

    /** Set to keep a request for the next unreleased batch outstanding. */
    boolean isPollingReplay;

    private long lastProbeTimeNs;

    Link(int port) {
      connection =
          network.connect(
              InetSocketAddress.createUnresolved("127.0.0.1", port), Security.PLAIN, this);
    }

    Link logOn() {
      codec.sendMessage(
          connection,
          codec
              .startMessage(new LogonEncoder())
              .firm(credentials.firm())
              .token(credentials.token()));
      return this;
    }

    Link attach(byte[] attachTicket) {
      codec.sendMessage(
          connection,
          codec.startMessage(new AttachEncoder()).putTicket(attachTicket, 0, attachTicket.length));
      return this;
    }

    Link requestReplay(long batchNumber, long sequence) {
      codec.sendMessage(
          connection,
          codec
              .startMessage(new ReplayRequestEncoder())
              .fromBatchNumber(batchNumber)
              .fromSequence(sequence)
              .lastBatchNumber(Long.MAX_VALUE)
              .maxLength(Integer.MAX_VALUE));
      return this;
    }

    @Override
    public void onMessage(
        Connection source, DirectBuffer buffer, int offset, int length, long receiveTimeNs) {
      byte[] message = new byte[length];
      buffer.getBytes(offset, message);
      bytes.writeBytes(message);
      long nowNs = tree.getMarketTimeNs();
      switch (codec.readHeader(buffer, offset, length)) {
        case LogonReplyDecoder.TEMPLATE_ID -> {
          LogonReplyDecoder reply = codec.wrapDecoder(new LogonReplyDecoder());
          reply.getTicket(ticket, 0, ticket.length);
          dataPort = reply.dataPort();
        }
        case KeyDecoder.TEMPLATE_ID -> {
          KeyDecoder key = codec.wrapDecoder(new KeyDecoder());
          keyTimesNs.putIfAbsent(key.batchNumber(), nowNs);
          keyCiphertextIds.add(key.ciphertextId());
          prematureKeyCount += ciphertextIds.contains(key.ciphertextId()) ? 0 : 1;
          sendProbe(key.relayTime().sendTimeNs(), nowNs);
        }
        case HeartbeatDecoder.TEMPLATE_ID -> {
          HeartbeatDecoder heartbeat = codec.wrapDecoder(new HeartbeatDecoder());
          watermarkTimesNs.putIfAbsent(heartbeat.releasedBatchNumber(), nowNs);
          sendProbe(heartbeat.relayTime().sendTimeNs(), nowNs);
        }
        case ReplayBatchDecoder.TEMPLATE_ID -> {
          var batch =
              new BatchView()
                  .wrap(codec.getMessage(), codec.getBodyOffset(), codec.getBodyLength());
          replayTimesNs.putIfAbsent(batch.getBatchNumber(), nowNs);
        }
        case ReplayEndDecoder.TEMPLATE_ID -> {
          ReplayEndDecoder end = codec.wrapDecoder(new ReplayEndDecoder());
          statuses.add(end.status());
          if (isPollingReplay) {
            requestReplay(end.nextBatchNumber(), 0);
          }
        }
        case RejectDecoder.TEMPLATE_ID ->
            statuses.add(codec.wrapDecoder(new RejectDecoder()).status());
        default -> ciphertextIds.add(codec.getMessage().getLong(FeedCodec.HEADER_LENGTH));
      }
    }

    @Override
    public void onClosed(Connection closed, String reason) {
      isClosed = true;
    }

    private void sendProbe(long echoNs, long nowNs) {
      if (nowNs - lastProbeTimeNs < 20 * SimulatedTree.MILLISECOND_NS) {
        return;
      }
      lastProbeTimeNs = nowNs;
      ProgressEncoder progress =
          codec
              .startMessage(new ProgressEncoder())
              .nextBatchNumber(0)
              .maxLagNs(0)
              .isLiveRequested((short) 1);
      new Probe()
          .set(nowNs, nowNs, echoNs - roundTripInflationNs, 0, Probe.NO_BOUND, 0)
          .encode(
              codec.getSendBuffer(),
              FeedCodec.HEADER_LENGTH + ProgressEncoder.probeEncodingOffset());
      codec.sendMessage(connection, progress);
    }
  }

  final Map<Long, Long> keyTimesNs = new HashMap<>();
  final Map<Long, Long> replayTimesNs = new HashMap<>();
  final Map<Long, Long> watermarkTimesNs = new HashMap<>();
  final List<Long> ciphertextIds = new ArrayList<>();
  final List<Long> keyCiphertextIds = new ArrayList<>();
  long roundTripInflationNs;

  /** Keys that arrived before their ciphertext. */
  int prematureKeyCount;

  private final FeedCodec codec = new FeedCodec();
  private final SimulatedTree tree;
  private final SimulatedNetwork network;
  private final Credentials credentials;

  RawParticipant(SimulatedTree tree, SimulatedNetwork network) {
    this.tree = tree;
    this.network = network;
    credentials = tree.addFirm();
  }

  Link connect(int port) {
    return new Link(port);
  }

  /** Logs on at {@code port}, attaches a data connection, and returns both links. */
  List<Link> openFeed(int port) {
    Link keys = connect(port).logOn();
    tree.simulation.runUntil(() -> keys.dataPort != 0, SimulatedTree.SECOND_NS);
    Link data = connect(keys.dataPort).attach(keys.ticket);
    tree.simulation.runFor(SimulatedTree.MILLISECOND_NS);
    return List.of(keys, data);
  }
}
