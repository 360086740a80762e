package org.bilbrook.client.gateway;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * Calls AES-GCM as {@code SSLEngine} does. A client has no key with which to be its own TLS peer.
 */
final class TlsCipherWarmUp {
  private static final String TRANSFORMATION = "AES/GCM/NoPadding";
  private static final int TAG_LENGTH = 16;
  private static final int MAX_RECORD_LENGTH = 16 * 1024;

  /** Long records take other branches, whose first use would invalidate the compiled code. */
  private static final int RECORDS_PER_LONG_RECORD = 128;

  private final SecretKeySpec key = new SecretKeySpec(new byte[16], "AES");
  private final ByteBuffer nonce = ByteBuffer.allocate(12);
  private final byte[] header = new byte[5];
  private final ByteBuffer record = ByteBuffer.allocate(MAX_RECORD_LENGTH + TAG_LENGTH);
  private final Cipher cipher;

  TlsCipherWarmUp() {
    try {
      cipher = Cipher.getInstance(TRANSFORMATION);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK has no " + TRANSFORMATION, e);
    }
  }

  /** Encrypts and decrypts a record, whose length depends on {@code recordIndex}. */
  void processRecord(int recordIndex) {
    int shortLength = recordIndex % RECORDS_PER_LONG_RECORD;
    record
        .clear()
        .limit(shortLength == 0 ? MAX_RECORD_LENGTH - recordIndex % (TAG_LENGTH + 1) : shortLength);
    nonce.putInt(0, recordIndex);
    applyCipher(Cipher.ENCRYPT_MODE);
    applyCipher(Cipher.DECRYPT_MODE);
  }

  private void applyCipher(int mode) {
    try {
      cipher.init(mode, key, new GCMParameterSpec(TAG_LENGTH * Byte.SIZE, nonce.array()));
      cipher.updateAAD(header);
      cipher.doFinal(record.duplicate(), record.limit(record.capacity()));
      record.flip();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(TRANSFORMATION + " failed in the warm-up", e);
    }
  }
}
