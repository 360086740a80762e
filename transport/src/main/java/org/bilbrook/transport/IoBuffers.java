package org.bilbrook.transport;

import java.nio.ByteBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Scratch buffers that all connections of one network share, so that they stay in the cache.
 * Sockets use direct buffers; TLS uses heap arrays, on which AES-GCM is several times faster.
 * Reading and writing have separate buffers because a handler may flush while a read is being
 * delivered.
 */
final class IoBuffers {
  static final int CAPACITY = 256 * 1024;

  /** Upper bound of a TLS record, with its header and tag. */
  static final int MAX_TLS_RECORD_LENGTH = 33 * 1024;

  final ByteBuffer datagramOutput = ByteBuffer.allocateDirect(DatagramSender.MAX_DATAGRAM_LENGTH);
  final ByteBuffer socketInput = ByteBuffer.allocateDirect(CAPACITY);
  final UnsafeBuffer socketInputView = new UnsafeBuffer(socketInput);
  final ReceiveHeaders socketInputHeaders = new ReceiveHeaders(socketInputView);
  final ReceiveHeaders sendTimestampHeaders =
      new ReceiveHeaders(new UnsafeBuffer(socketInput, 0, 0));
  final ByteBuffer socketOutput = ByteBuffer.allocateDirect(CAPACITY);
  final UnsafeBuffer socketOutputView = new UnsafeBuffer(socketOutput);
  final ByteBuffer ciphertextInput = ByteBuffer.allocate(CAPACITY + MAX_TLS_RECORD_LENGTH);
  final ByteBuffer plaintextInput = ByteBuffer.allocate(CAPACITY + 2 * MAX_TLS_RECORD_LENGTH);
  final UnsafeBuffer plaintextInputView = new UnsafeBuffer(plaintextInput.array());
  final ByteBuffer ciphertextOutput = ByteBuffer.allocate(CAPACITY / 2);
  final ByteBuffer[] gatheredOutput = {socketOutput, socketOutput};
}
