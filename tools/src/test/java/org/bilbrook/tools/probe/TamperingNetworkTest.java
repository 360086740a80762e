package org.bilbrook.tools.probe;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.bilbrook.protocol.BatchCipher;
import org.junit.jupiter.api.Test;

class TamperingNetworkTest {
  @Test
  void forgesCiphertextThatPassesAuthenticationUnderBatchKey() {
    var cipher = new BatchCipher();
    byte[] key = new byte[BatchCipher.KEY_LENGTH];
    byte[] batch = {1, 2, 4};
    byte[] ciphertext = new byte[batch.length + BatchCipher.TAG_LENGTH];
    cipher.encryptBatch(key, batch, batch.length, ciphertext, 0);

    assertTrue(TamperingNetwork.forgeCiphertext(ciphertext, 0, key));

    assertTrue(cipher.decryptBatch(key, ciphertext, ciphertext.length, batch));
    assertArrayEquals(new byte[] {1, 2, 5}, batch);
  }
}
