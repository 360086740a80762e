package org.bilbrook.tools.release;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/** Protects one receiver's datagrams as TLS would: AES-GCM, with the batch number as the nonce. */
final class DatagramSeal {
  private static final int TAG_LENGTH = 16;

  private final SecretKeySpec key;
  private final Cipher cipher;
  private final ByteBuffer nonce = ByteBuffer.allocate(12);
  private final ByteBuffer output;

  DatagramSeal(byte[] keyBytes, int messageLength) {
    key = new SecretKeySpec(keyBytes, "AES");
    output = ByteBuffer.allocate(Integer.BYTES + messageLength + TAG_LENGTH);
    try {
      cipher = Cipher.getInstance("AES/GCM/NoPadding");
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK has no AES-GCM", e);
    }
  }

  /** Returns the datagram, which is valid until the next call. */
  ByteBuffer sealMessage(int batch, byte[] message) {
    applyCipher(Cipher.ENCRYPT_MODE, batch, ByteBuffer.wrap(message));
    return output.flip();
  }

  /** Authenticates and decrypts {@code datagram}, and returns its batch number. */
  int openMessage(ByteBuffer datagram) {
    int batch = datagram.getInt();
    applyCipher(Cipher.DECRYPT_MODE, batch, datagram);
    return batch;
  }

  private void applyCipher(int mode, int batch, ByteBuffer input) {
    try {
      var parameters = new GCMParameterSpec(TAG_LENGTH * Byte.SIZE, nonce.putInt(0, batch).array());
      cipher.init(mode, key, parameters);
      cipher.doFinal(input, output.clear().putInt(batch));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot seal or open the datagram of batch " + batch, e);
    }
  }
}
