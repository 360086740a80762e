package org.bilbrook.log.history;

import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.bilbrook.log.LogMessages;
import org.bilbrook.log.storage.LogFiles;
import org.bilbrook.protocol.FormatException;
import org.bilbrook.protocol.sbe.log.ChunkReplyDecoder;
import org.bilbrook.protocol.sbe.log.ChunkRequestEncoder;
import org.bilbrook.protocol.sbe.log.MessageHeaderDecoder;
import org.bilbrook.protocol.sbe.log.MessageHeaderEncoder;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.ConnectionHandler;
import org.bilbrook.transport.Disk;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies a missing or damaged segment from the first peer that has it undamaged. */
final class FetchTask implements HistoryTask, ConnectionHandler {
  private static final Logger LOGGER = LoggerFactory.getLogger(FetchTask.class);
  private static final String TEMPORARY_NAME = "fetched" + LogFiles.TEMPORARY_SUFFIX;
  private static final long REPLY_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(2);

  private final HistoryContext context;
  private final History history;
  private final long segmentNumber;
  private final int lastChecksum;
  private final ArrayDeque<HistoryLink> untriedLinks;
  private final ExpandableArrayBuffer output = new ExpandableArrayBuffer();
  private final MessageHeaderEncoder headerEncoder = new MessageHeaderEncoder();
  private final MessageHeaderDecoder headerDecoder = new MessageHeaderDecoder();
  private final ChunkRequestEncoder request = new ChunkRequestEncoder();
  private final ChunkReplyDecoder reply = new ChunkReplyDecoder();

  private @Nullable HistoryLink link;
  private Disk.@Nullable File file;
  private int receivedLength;
  private int writtenLength;
  private boolean isAwaitingReply;
  private long replyDeadlineNs;

  /** The peers that have not answered without an intact copy. */
  private int possibleSourceCount;

  FetchTask(HistoryContext context, List<HistoryLink> links, long segmentNumber, int lastChecksum) {
    this.context = context;
    this.segmentNumber = segmentNumber;
    this.lastChecksum = lastChecksum;
    history = context.history();
    untriedLinks = new ArrayDeque<>(links);
    possibleSourceCount = links.size();
  }

  @Override
  public Progress runStep(long nowNs) {
    if (segmentNumber < history.getFirstRetainedNumber()) {
      return Progress.DONE;
    }
    if (link == null) {
      link = untriedLinks.poll();
      if (link == null) {
        return finishWithoutCopy();
      }
      receivedLength = 0;
      writtenLength = 0;
      isAwaitingReply = false;
    }
    if (isAwaitingReply) {
      if (nowNs - replyDeadlineNs >= 0) {
        link.close("no reply to a chunk request");
        link = null;
      }
      return Progress.WAITING;
    }
    if (writtenLength == context.segmentLength()) {
      return finishSegment(link);
    }
    // The next chunk is on its way while the previous one is written.
    if (receivedLength < context.segmentLength()) {
      request
          .wrapAndApplyHeader(output, 0, headerEncoder)
          .segmentNumber(segmentNumber)
          .chunkOffset(receivedLength);
      link.sendRequest(this, output, request.limit());
      isAwaitingReply = true;
    }
    if (writtenLength < receivedLength) {
      history.getBuffer().writeRange(openFile(), writtenLength, receivedLength - writtenLength);
      writtenLength = receivedLength;
    }
    replyDeadlineNs = context.clock().nanoTime() + REPLY_TIMEOUT_NS;
    return Progress.ADVANCED;
  }

  @Override
  public void onMessage(
      Connection connection, DirectBuffer buffer, int offset, int length, long receiveTimeNs) {
    int templateId = LogMessages.decodeTemplateId(headerDecoder, buffer, offset, length);
    if (templateId != ChunkReplyDecoder.TEMPLATE_ID || !isAwaitingReply) {
      throw new FormatException("template " + templateId + " is not the expected chunk reply");
    }
    isAwaitingReply = false;
    reply.wrapAndApplyHeader(buffer, offset, headerDecoder);
    if (offset + length - reply.limit() == context.getChunkLength()) {
      history.getBuffer().putBytes(receivedLength, buffer, reply.limit(), context.getChunkLength());
      receivedLength += context.getChunkLength();
    } else {
      possibleSourceCount--;
      link = null;
    }
  }

  @Override
  public void onClosed(Connection connection, String reason) {
    link = null;
  }

  @Override
  public void close() {
    if (link != null && isAwaitingReply) {
      link.close("the fetch was abandoned");
    }
    if (file != null) {
      file.close();
      file = null;
    }
  }

  private Progress finishSegment(HistoryLink source) {
    String name = LogFiles.getSegmentName(segmentNumber);
    if (!history.getBuffer().verifySegment(segmentNumber, lastChecksum)) {
      LOGGER.error("The copy of {} on {} is damaged", name, source.getName());
      possibleSourceCount--;
      link = null;
      return Progress.ADVANCED;
    }
    close();
    history.checkPredecessor(segmentNumber);
    context.disk().renameFile(TEMPORARY_NAME, name);
    history.addSegment(segmentNumber);
    if (history.isComplete()) {
      LOGGER.info("The history is complete and verified");
    }
    return Progress.DONE;
  }

  /** Only a segment that the log has released is abandoned. */
  private Progress finishWithoutCopy() {
    history.reportFailedFetch(segmentNumber, possibleSourceCount == 0);
    if (!history.isReleased(segmentNumber) || segmentNumber < history.getFirstCompleteNumber()) {
      return Progress.FAILED;
    }
    // The operator may have restored the file since it was last read.
    if (history.getBuffer().readSegment(context.disk(), segmentNumber, 0, context.segmentLength())
        && history.getBuffer().verifySegment(segmentNumber, lastChecksum)) {
      LOGGER.info("{} is readable again, and undamaged", LogFiles.getSegmentName(segmentNumber));
      history.addSegment(segmentNumber);
    } else {
      history.abandonSegment(segmentNumber);
    }
    return Progress.DONE;
  }

  private Disk.File openFile() {
    if (file == null) {
      context.disk().allocateFile(TEMPORARY_NAME, context.segmentLength());
      file = context.disk().openForWriting(TEMPORARY_NAME);
    }
    return file;
  }
}
