package org.bilbrook.tools.acceptance;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import javax.crypto.Cipher;
import org.junit.jupiter.api.Test;

class FeedMessagesTest {
  @Test
  void forgesCiphertextThatPassesAuthenticationUnderBatchKey()
      throws GeneralSecurityException, IOException {
    byte[] key = new byte[16];
    byte[] ciphertext =
        FeedMessages.createCipher(Cipher.ENCRYPT_MODE, key).doFinal(new byte[] {1, 2, 4});
    var sent = new ByteArrayOutputStream();
    FeedMessages.writeMessage(
        FeedMessages.createMessage(FeedMessages.CIPHERTEXT, 8, 8 + ciphertext.length)
            .putLong(77)
            .put(ciphertext),
        sent);

    ByteBuffer message = FeedMessages.readMessage(new ByteArrayInputStream(sent.toByteArray()));
    FeedMessages.forgeCiphertext(message, key);

    assertEquals(FeedMessages.CIPHERTEXT, FeedMessages.getTemplateId(message));
    assertEquals(77, message.getLong(FeedMessages.BODY_OFFSET));
    message.get(FeedMessages.BODY_OFFSET + 8, ciphertext);
    assertArrayEquals(
        new byte[] {1, 2, 5},
        FeedMessages.createCipher(Cipher.DECRYPT_MODE, key).doFinal(ciphertext));
  }
}
