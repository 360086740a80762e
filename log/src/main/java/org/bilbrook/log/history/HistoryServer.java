package org.bilbrook.log.history;

import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Supplier;
import org.agrona.BufferUtil;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.log.LogMembership;
import org.bilbrook.log.LogMessages;
import org.bilbrook.log.storage.LogFiles;
import org.bilbrook.protocol.FormatException;
import org.bilbrook.protocol.sbe.log.ChunkReplyEncoder;
import org.bilbrook.protocol.sbe.log.ChunkRequestDecoder;
import org.bilbrook.protocol.sbe.log.MessageHeaderDecoder;
import org.bilbrook.protocol.sbe.log.MessageHeaderEncoder;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.ConnectionHandler;
import org.bilbrook.transport.Disk;
import org.bilbrook.transport.Network;

/** Serves chunks of complete segments to other replicas, which verify them. */
final class HistoryServer implements ConnectionHandler {
  private final Disk disk;
  private final History history;
  private final LogMembership membership;
  private final Supplier<List<LogMembership.Member>> peers;
  private final int segmentLength;
  private final ByteBuffer chunk;
  private final UnsafeBuffer chunkBuffer;
  private final ExpandableArrayBuffer output = new ExpandableArrayBuffer();
  private final MessageHeaderDecoder headerDecoder = new MessageHeaderDecoder();
  private final MessageHeaderEncoder headerEncoder = new MessageHeaderEncoder();
  private final ChunkRequestDecoder request = new ChunkRequestDecoder();
  private final ChunkReplyEncoder reply = new ChunkReplyEncoder();

  HistoryServer(
      Disk disk,
      History history,
      LogMembership membership,
      Supplier<List<LogMembership.Member>> peers,
      int segmentLength,
      int chunkLength) {
    this.disk = disk;
    this.history = history;
    this.membership = membership;
    this.peers = peers;
    this.segmentLength = segmentLength;
    chunk = BufferUtil.allocateDirectAligned(chunkLength, Disk.BUFFER_ALIGNMENT);
    chunkBuffer = new UnsafeBuffer(chunk);
  }

  void listen(Network network) {
    network.listen(membership.local().historyAddress(), membership.serverSecurity(), _ -> this);
  }

  @Override
  public void onConnected(Connection connection) {
    closeUnlessPeer(connection);
  }

  private boolean closeUnlessPeer(Connection connection) {
    String peerName = connection.getPeerName();
    if (peers.get().stream().anyMatch(peer -> peer.name().equals(peerName))) {
      return false;
    }
    connection.close("'" + peerName + "' is not a replica");
    return true;
  }

  @Override
  public void onMessage(
      Connection connection, DirectBuffer buffer, int offset, int length, long receiveTimeNs) {
    if (closeUnlessPeer(connection)) {
      return;
    }
    int templateId = LogMessages.decodeTemplateId(headerDecoder, buffer, offset, length);
    if (templateId != ChunkRequestDecoder.TEMPLATE_ID) {
      throw new FormatException("template " + templateId + " is not a chunk request");
    }
    request.wrapAndApplyHeader(buffer, offset, headerDecoder);
    long segmentNumber = request.segmentNumber();
    int chunkOffset = request.chunkOffset();
    if (segmentNumber < 0
        || chunkOffset < 0
        || chunkOffset >= segmentLength
        || chunkOffset % chunk.capacity() != 0) {
      throw new FormatException("segment " + segmentNumber + " has no chunk at " + chunkOffset);
    }
    int chunkLength = readChunk(segmentNumber, chunkOffset) ? chunk.capacity() : 0;
    reply.wrapAndApplyHeader(output, 0, headerEncoder);
    connection.send(output, 0, reply.limit(), chunkBuffer, 0, chunkLength);
  }

  private boolean readChunk(long segmentNumber, int chunkOffset) {
    if (!history.isServable(segmentNumber)) {
      return false;
    }
    try (Disk.File file = disk.openForReading(LogFiles.getSegmentName(segmentNumber))) {
      if (file != null) {
        file.read(chunkOffset, chunk.clear());
        return true;
      }
    } catch (UncheckedIOException e) {
      // Reported below, like a missing file.
    }
    history.reportDamage(segmentNumber);
    return false;
  }
}
