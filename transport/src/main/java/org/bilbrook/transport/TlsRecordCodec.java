package org.bilbrook.transport;

import java.nio.ByteBuffer;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLEngineResult.Status;
import javax.net.ssl.SSLException;

/** Encrypts and decrypts the records of one established TLS connection in shared buffers. */
final class TlsRecordCodec {
  private final SSLEngine engine;
  private final IoBuffers buffers;
  private final ByteQueue incompleteRecord;
  private int lastRecordOffset;
  private boolean hasControlOutput;
  private boolean isClosedByPeer;

  TlsRecordCodec(SSLEngine engine, IoBuffers buffers, ByteQueuePool queuePool) {
    this.incompleteRecord = new ByteQueue(queuePool);
    this.engine = engine;
    this.buffers = buffers;
  }

  /** Returns true if the engine has a key update or a close notification to send. */
  boolean hasControlOutput() {
    return hasControlOutput;
  }

  boolean isClosedByPeer() {
    return isClosedByPeer;
  }

  /**
   * Returns the plaintext offset of the last record of {@link #decryptRecords}, which may be
   * incomplete.
   */
  int getLastRecordOffset() {
    return lastRecordOffset;
  }

  /** Consumes {@code ciphertext}, and returns the length of {@link IoBuffers#plaintextInput}. */
  int decryptRecords(ByteBuffer ciphertext) throws SSLException {
    return decryptRecords(ciphertext, buffers.ciphertextInput, buffers.plaintextInput);
  }

  /** Decrypts by way of the scratch buffer {@code source}, and returns the plaintext's length. */
  int decryptRecords(ByteBuffer ciphertext, ByteBuffer source, ByteBuffer plaintext)
      throws SSLException {
    source.clear();
    if (!incompleteRecord.isEmpty()) {
      source.put(incompleteRecord.getContent());
      incompleteRecord.clear();
    }
    source.put(ciphertext).flip();
    plaintext.clear();
    lastRecordOffset = 0;
    while (source.hasRemaining() && !isClosedByPeer) {
      lastRecordOffset = plaintext.position();
      SSLEngineResult result = engine.unwrap(source, plaintext);
      if (result.getStatus() == Status.BUFFER_UNDERFLOW) {
        incompleteRecord.append(source);
      } else if (result.getStatus() == Status.CLOSED) {
        isClosedByPeer = true;
      } else if (result.getHandshakeStatus() == HandshakeStatus.NEED_WRAP) {
        hasControlOutput = true;
        if (result.bytesConsumed() == 0) {
          throw new SSLException("the engine consumed no record during a key update");
        }
      } else if (result.bytesConsumed() == 0) {
        throw new SSLException("unexpected record: " + result.getHandshakeStatus());
      }
    }
    return plaintext.position();
  }

  /** Removes a prefix of {@code plaintext}, and returns its records in a shared buffer. */
  ByteBuffer encryptRecords(ByteQueue plaintext) throws SSLException {
    ByteBuffer source = plaintext.getContent();
    ByteBuffer ciphertext = buffers.ciphertextOutput.clear();
    do {
      SSLEngineResult result = engine.wrap(source, ciphertext);
      hasControlOutput = result.getHandshakeStatus() == HandshakeStatus.NEED_WRAP;
      if (result.bytesProduced() == 0) {
        hasControlOutput = false;
        if (source.hasRemaining()) {
          throw new SSLException("the engine produced no record: " + result.getStatus());
        }
      }
    } while ((source.hasRemaining() || hasControlOutput)
        && ciphertext.remaining() >= IoBuffers.MAX_TLS_RECORD_LENGTH);
    plaintext.remove(plaintext.getSize() - source.remaining());
    return ciphertext.flip();
  }

  /** Makes the next {@link #encryptRecords} produce the close notification. */
  void closeOutbound() {
    engine.closeOutbound();
    hasControlOutput = !engine.isOutboundDone();
  }
}
