package org.bilbrook.transport;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static org.bilbrook.transport.FramedConnection.FRAME_HEADER_LENGTH;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import org.agrona.DirectBuffer;

/** Writes a connection's outbound queue to its non-blocking socket, until the socket is full. */
final class SocketWriter {
  private final SocketChannel channel;
  private final IoBuffers buffers;
  private final ByteQueue outbound;
  private final Runnable blockListener;

  /** TLS records that the socket did not accept. */
  private final ByteQueue unsentRecords;

  private boolean isBlocked;

  /**
   * Creates a writer.
   *
   * @param blockListener runs when the socket is full; the owner then calls {@link #resumeWrites}
   *     once it is writable
   */
  SocketWriter(
      SocketChannel channel,
      IoBuffers buffers,
      ByteQueue outbound,
      ByteQueuePool pool,
      Runnable blockListener) {
    this.channel = channel;
    this.buffers = buffers;
    this.outbound = outbound;
    this.blockListener = blockListener;
    unsentRecords = new ByteQueue(pool);
  }

  boolean isBlocked() {
    return isBlocked;
  }

  void resumeWrites() {
    isBlocked = false;
  }

  int getUnsentRecordBytes() {
    return unsentRecords.getSize();
  }

  int getUnsentRecordCapacity() {
    return unsentRecords.getBuffer().capacity();
  }

  /** Queues finished TLS records, which precede the outbound queue. */
  void appendRecords(ByteBuffer records) {
    unsentRecords.append(records);
  }

  void discardUnsentRecords() {
    unsentRecords.clear();
  }

  void writeUnsentRecords() throws IOException {
    writeQueue(unsentRecords);
  }

  /** Writes the outbound queue without encryption. */
  void writePlaintext() throws IOException {
    writeQueue(outbound);
  }

  /** Encrypts and writes the outbound queue. */
  void writeRecords(TlsRecordCodec codec) throws IOException {
    while (!isBlocked && (!outbound.isEmpty() || codec.hasControlOutput())) {
      ByteBuffer output = buffers.socketOutput.clear().put(codec.encryptRecords(outbound)).flip();
      channel.write(output);
      if (output.hasRemaining()) {
        unsentRecords.append(output);
        blockWrites();
      }
    }
  }

  /**
   * Writes one plaintext message at once, and appends what the socket rejects of its header to the
   * outbound queue, which must be empty.
   *
   * @return the bytes of the body that the socket accepted; the caller queues the rest
   */
  int writeMessage(
      DirectBuffer header,
      int headerOffset,
      int headerLength,
      DirectBuffer body,
      int bodyOffset,
      int bodyLength)
      throws IOException {
    body.boundsCheck(bodyOffset, bodyLength);
    int prefixLength = FRAME_HEADER_LENGTH + headerLength;
    buffers.socketOutputView.putInt(0, headerLength + bodyLength, LITTLE_ENDIAN);
    buffers.socketOutputView.putBytes(FRAME_HEADER_LENGTH, header, headerOffset, headerLength);
    int writtenLength;
    ByteBuffer backing = body.byteBuffer();
    if (backing != null && backing.isDirect()) {
      int position = body.wrapAdjustment() + bodyOffset;
      buffers.socketOutput.clear().limit(prefixLength);
      buffers.gatheredOutput[1] =
          backing.duplicate().clear().position(position).limit(position + bodyLength);
      writtenLength = (int) channel.write(buffers.gatheredOutput);
      buffers.gatheredOutput[1] = buffers.socketOutput;
    } else {
      writtenLength = writeCopy(prefixLength, body, bodyOffset, bodyLength);
    }
    if (writtenLength < prefixLength) {
      outbound.append(buffers.socketOutputView, writtenLength, prefixLength - writtenLength);
    }
    return Math.max(0, writtenLength - prefixLength);
  }

  private void writeQueue(ByteQueue queue) throws IOException {
    while (!isBlocked && !queue.isEmpty()) {
      queue.remove(writeCopy(0, queue.getBuffer(), queue.getHead(), queue.getSize()));
    }
  }

  /**
   * Writes the first {@code prefixLength} bytes of the shared output buffer and as much of {@code
   * source} as fits behind them. Returns the number of bytes written.
   */
  private int writeCopy(int prefixLength, DirectBuffer source, int offset, int length)
      throws IOException {
    int copyLength = Math.min(length, IoBuffers.CAPACITY - prefixLength);
    buffers.socketOutputView.putBytes(prefixLength, source, offset, copyLength);
    int writtenLength =
        channel.write(buffers.socketOutput.clear().limit(prefixLength + copyLength));
    if (writtenLength < prefixLength + copyLength) {
      blockWrites();
    }
    return writtenLength;
  }

  private void blockWrites() {
    isBlocked = true;
    blockListener.run();
  }
}
