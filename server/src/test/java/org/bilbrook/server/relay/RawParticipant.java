package org.bilbrook.server.relay;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.ByteArrayOutputStream;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.DirectBuffer;
import org.bilbrook.client.Credentials;
import org.bilbrook.core.clock.Probe;
import org.bilbrook.protocol.BatchCipher;
import org.bilbrook.protocol.feed.FeedCodec;
import org.bilbrook.protocol.feed.MessageSeal;
import org.bilbrook.protocol.sbe.feed.AttachEncoder;
import org.bilbrook.protocol.sbe.feed.CiphertextDecoder;
import org.bilbrook.protocol.sbe.feed.FetchRequestEncoder;
import org.bilbrook.protocol.sbe.feed.HeartbeatDecoder;
import org.bilbrook.protocol.sbe.feed.KeyDecoder;
import org.bilbrook.protocol.sbe.feed.LocateEncoder;
import org.bilbrook.protocol.sbe.feed.LocateReplyDecoder;
import org.bilbrook.protocol.sbe.feed.LogonReplyDecoder;
import org.bilbrook.protocol.sbe.feed.ProgressEncoder;
import org.bilbrook.protocol.sbe.feed.RejectDecoder;
import org.bilbrook.protocol.sbe.feed.SealedDecoder;
import org.bilbrook.protocol.sbe.feed.ServerStatusDecoder;
import org.bilbrook.protocol.sbe.feed.StandbyEncoder;
import org.bilbrook.protocol.sbe.feed.StartSessionEncoder;
import org.bilbrook.protocol.sbe.feed.Status;
import org.bilbrook.protocol.sbe.feed.SubscribeEncoder;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.ConnectionHandler;
import org.bilbrook.transport.Security;
import org.bilbrook.transport.SimulatedNetwork;

/** Speaks the feed protocol without the client library, and records when it learns what. */
final class RawParticipant {
  /** One connection, and everything that it has received. */
  final class Link implements ConnectionHandler {
    final Connection connection;
    final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    final List<Status> statuses = new ArrayList<>();
    final byte[] ticket = new byte[AttachEncoder.ticketLength()];
    int dataPort;
    int serverStatusCount;
    int returnRequestCount;
    boolean isClosed;

    Link control = this;
    private final byte[] secret = new byte[BatchCipher.KEY_LENGTH];
    private long lastProbeTimeNs;

    Link(int port) {
      connection =
          network.connect(
              InetSocketAddress.createUnresolved("127.0.0.1", port), Security.PLAIN, this);
    }

    Link logOn() {
      codec.sendMessage(
          connection::send,
          codec.encodeLogon(credentials.firm(), credentials.token(), false, isTagRequested));
      return this;
    }

    Link logOnAsStandby() {
      codec.sendMessage(
          connection::send,
          codec.encodeLogon(credentials.firm(), credentials.token(), true, false));
      return this;
    }

    Link startSession() {
      codec.sendMessage(connection::send, codec.startMessage(new StartSessionEncoder()));
      return this;
    }

    Link sendStandby(boolean isPreferred) {
      codec.sendMessage(
          connection::send,
          codec.startMessage(new StandbyEncoder()).isPreferred((short) (isPreferred ? 1 : 0)));
      return this;
    }

    Link attach(byte[] attachTicket) {
      codec.sendMessage(
          connection::send,
          codec.startMessage(new AttachEncoder()).putTicket(attachTicket, 0, attachTicket.length));
      return this;
    }

    Link subscribe(long batchNumber) {
      codec.sendMessage(
          connection::send,
          codec
              .startMessage(new SubscribeEncoder())
              .batchNumber(batchNumber)
              .previousHash(0)
              .modelVersion(0));
      return this;
    }

    Link locateSequence(long sequence) {
      codec.sendMessage(
          connection::send,
          codec.startMessage(new LocateEncoder()).sequence(sequence).includesEvents((short) 0));
      return this;
    }

    Link requestFetch(long batchNumber) {
      codec.sendMessage(
          connection::send,
          codec
              .startMessage(new FetchRequestEncoder())
              .epoch(tree.epoch)
              .fromBatchNumber(batchNumber)
              .lastBatchNumber(batchNumber));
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
          reply.getSecret(secret, 0, secret.length);
          dataPort = reply.dataPort();
        }
        case KeyDecoder.TEMPLATE_ID -> {
          KeyDecoder key = codec.wrapDecoder(new KeyDecoder());
          if (!key.flags().modelOnly()) {
            keyTimesNs.putIfAbsent(key.batchNumber(), nowNs);
          }
          if (key.flags().sessionTag()) {
            taggedBatchNumbers.add(key.batchNumber());
          }
          recordPlaintext(key);
          sendProbe(key.relayTime().sendTimeNs(), nowNs);
        }
        case HeartbeatDecoder.TEMPLATE_ID -> {
          HeartbeatDecoder heartbeat = codec.wrapDecoder(new HeartbeatDecoder());

          sendProbe(heartbeat.relayTime().sendTimeNs(), nowNs);
        }
        case SealedDecoder.TEMPLATE_ID -> {
          DirectBuffer unsealed = seal.unsealMessage(control.secret, buffer, offset, length);
          control.onMessage(source, unsealed, 0, unsealed.capacity(), receiveTimeNs);
        }
        case CiphertextDecoder.TEMPLATE_ID ->
            ciphertexts.put(
                codec.wrapDecoder(new CiphertextDecoder()).batchNumber(),
                Arrays.copyOfRange(message, codec.getBodyOffset(), length));
        case ServerStatusDecoder.TEMPLATE_ID -> {
          serverStatusCount++;
          returnRequestCount += codec.wrapDecoder(new ServerStatusDecoder()).isReturnRequested();
        }
        case RejectDecoder.TEMPLATE_ID ->
            statuses.add(codec.wrapDecoder(new RejectDecoder()).status());
        default -> codec.wrapDecoder(new LocateReplyDecoder());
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
          codec.startMessage(new ProgressEncoder()).nextBatchNumber(0).maxLagNs(0);
      new Probe()
          .set(nowNs, nowNs, echoNs - roundTripInflationNs, 0, Probe.NO_BOUND, 0)
          .encode(
              codec.getSendBuffer(),
              FeedCodec.HEADER_LENGTH + ProgressEncoder.probeEncodingOffset());
      codec.sendMessage(connection::send, progress);
    }
  }

  final Map<Long, Long> keyTimesNs = new HashMap<>();
  final Map<Long, byte[]> ciphertexts = new HashMap<>();
  final Map<Long, byte[]> keys = new HashMap<>();
  final Map<Long, byte[]> plaintexts = new HashMap<>();
  long roundTripInflationNs;

  /** Keys that arrived before their ciphertext. */
  int prematureKeyCount;

  private final FeedCodec codec = new FeedCodec();
  private final MessageSeal seal = new MessageSeal();
  private final SimulatedTree tree;
  private final SimulatedNetwork network;
  final Credentials credentials;

  final List<Long> taggedBatchNumbers = new ArrayList<>();
  boolean isTagRequested;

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
    return openFeed(port, tree.log.getLastBatchNumber() + 1);
  }

  List<Link> openFeed(int port, long firstBatchNumber) {
    Link keys = connect(port).logOn();
    tree.simulation.runUntil(() -> keys.dataPort != 0, SimulatedTree.SECOND_NS);
    Link data = connect(keys.dataPort).attach(keys.ticket);
    data.control = keys;
    keys.subscribe(firstBatchNumber);
    tree.simulation.runFor(SimulatedTree.MILLISECOND_NS);
    return List.of(keys, data);
  }

  private void recordPlaintext(KeyDecoder message) {
    byte[] key = new byte[BatchCipher.KEY_LENGTH];
    message.getKey(key, 0, key.length);
    keys.put(message.batchNumber(), key);
    byte[] ciphertext = ciphertexts.get(message.batchNumber());
    if (ciphertext == null) {
      prematureKeyCount++;
      return;
    }
    byte[] plaintext = new byte[ciphertext.length - BatchCipher.TAG_LENGTH];
    assertTrue(new BatchCipher().decryptBatch(key, ciphertext, ciphertext.length, plaintext));
    plaintexts.put(message.batchNumber(), plaintext);
  }
}
