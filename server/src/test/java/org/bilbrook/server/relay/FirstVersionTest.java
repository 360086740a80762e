package org.bilbrook.server.relay;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.agrona.DirectBuffer;
import org.bilbrook.client.Credentials;
import org.bilbrook.protocol.sbe.feed.AttachEncoder;
import org.bilbrook.protocol.sbe.feed.CiphertextDecoder;
import org.bilbrook.protocol.sbe.feed.KeyDecoder;
import org.bilbrook.protocol.sbe.feed.LogonEncoder;
import org.bilbrook.protocol.sbe.feed.LogonReplyDecoder;
import org.bilbrook.protocol.sbe.feed.MessageHeaderEncoder;
import org.bilbrook.protocol.sbe.feed.TreeKeyDecoder;
import org.bilbrook.protocol.sbe.feed.TreeKeyEncoder;
import org.bilbrook.server.setup.LocalTopology;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.ConnectionHandler;
import org.bilbrook.transport.Security;
import org.bilbrook.transport.SimulatedNetwork;
import org.bilbrook.transport.feed.FeedCodec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A relay works with peers that know only version 1 of the feed protocol. */
class FirstVersionTest implements ConnectionHandler {
  private final FeedCodec codec = new FeedCodec();
  private final Set<Integer> receivedVersions = new HashSet<>();
  private final Map<Integer, Integer> blockLengthByTemplateId = new HashMap<>();
  private SimulatedNetwork network;

  @Test
  void sendsOnlyVersionOneToClientThatLogsOnWithIt(@TempDir Path directory) throws IOException {
    var tree = new SimulatedTree(1, directory, LocalTopology.createDefault());
    tree.addLiveParticipants(3);
    network = tree.simulation.createNetwork("old-participant");
    Credentials credentials = tree.addFirm();
    LogonEncoder logon =
        codec.startMessage(new LogonEncoder()).firm(credentials.firm()).token(credentials.token());
    getSendHeader().version(1);
    codec.sendMessage(connect(credentials.relays().getFirst().port()), logon);

    tree.runBatches(100);

    assertEquals(Set.of(1), receivedVersions);
    assertEquals(73, blockLengthByTemplateId.get(KeyDecoder.TEMPLATE_ID));
    assertEquals(8, blockLengthByTemplateId.get(CiphertextDecoder.TEMPLATE_ID));
    tree.assertPromisesHold();
    tree.participants.forEach(participant -> assertEquals(0, participant.countLateAfter(0)));
  }

  @Test
  void readsTreeKeyWithoutDigest() {
    codec.startMessage(new TreeKeyEncoder()).batchNumber(5);
    getSendHeader().version(1).blockLength(80);
    var key = new PendingKey();

    key.copyFrom(codec.readMessage(new TreeKeyDecoder(), codec.getSendBuffer(), 0, 88), 0);

    assertEquals(5, key.batchNumber);
  }

  @Override
  public void onMessage(
      Connection source, DirectBuffer buffer, int offset, int length, long receiveTimeNs) {
    int templateId = codec.readHeader(buffer, offset, length);
    receivedVersions.add(codec.getVersion());
    blockLengthByTemplateId.put(templateId, codec.getBodyOffset() - FeedCodec.HEADER_LENGTH);
    if (templateId == LogonReplyDecoder.TEMPLATE_ID) {
      LogonReplyDecoder reply = codec.wrapDecoder(new LogonReplyDecoder());
      byte[] ticket = new byte[AttachEncoder.ticketLength()];
      reply.getTicket(ticket, 0, ticket.length);
      codec.sendMessage(
          connect(reply.dataPort()),
          codec.startMessage(new AttachEncoder()).putTicket(ticket, 0, ticket.length));
    }
  }

  private MessageHeaderEncoder getSendHeader() {
    return new MessageHeaderEncoder().wrap(codec.getSendBuffer(), 0);
  }

  private Connection connect(int port) {
    return network.connect(
        InetSocketAddress.createUnresolved("127.0.0.1", port), Security.PLAIN, this);
  }
}
