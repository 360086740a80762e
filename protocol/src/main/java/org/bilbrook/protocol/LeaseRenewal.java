package org.bilbrook.protocol;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.protocol.sbe.gateway.LeaseRenewalDecoder;
import org.bilbrook.protocol.sbe.gateway.LeaseRenewalEncoder;
import org.bilbrook.protocol.sbe.gateway.MessageHeaderEncoder;

/**
 * The gateway message of the same name, which is authenticated without TLS. Its tag protects it
 * from an eavesdropper. Its secret protects it from a reader of the log, which has the tag's key.
 */
public record LeaseRenewal(int gatewayId, long clientInstanceId, long number) {
  private static final String ALGORITHM = "HmacSHA256";
  private static final int TAG_OFFSET =
      GatewayMessages.HEADER_LENGTH + LeaseRenewalDecoder.tagEncodingOffset();

  private static final int SECRET_OFFSET =
      GatewayMessages.HEADER_LENGTH + LeaseRenewalDecoder.secretEncodingOffset();

  /** Decodes the fields without verifying the tag, or throws {@link FormatException}. */
  public static LeaseRenewal decode(DirectBuffer buffer, int offset, int length) {
    int templateId = GatewayMessages.readTemplateId(buffer, offset, length);
    if (templateId != LeaseRenewalDecoder.TEMPLATE_ID) {
      throw new FormatException("a message with templateId " + templateId + " requires TLS");
    }
    int blockLength = LeaseRenewalDecoder.secretEncodingOffset();
    int blockOffset = GatewayMessages.checkBlock(buffer, offset, length, blockLength);
    var message =
        new LeaseRenewalDecoder()
            .wrap(buffer, blockOffset, blockLength, LeaseRenewalDecoder.SCHEMA_VERSION);
    return new LeaseRenewal(message.gatewayId(), message.clientInstanceId(), message.number());
  }

  /** Returns the SHA-256 of a firm's token. */
  public static byte[] hashToken(String token) {
    return computeSha256(token.getBytes(StandardCharsets.UTF_8));
  }

  /** Returns the {@code renewalDigest} for the logons of a client instance. */
  public static long computeRenewalDigest(String token, long clientInstanceId) {
    return computeDigest(deriveSecret(token, clientInstanceId));
  }

  /**
   * Returns the digest of the secret of the decoded message at {@code offset}, or 0 if it has none.
   */
  public static long readSecretDigest(DirectBuffer buffer, int offset) {
    byte[] secret = new byte[LeaseRenewalDecoder.secretLength()];
    if (GatewayMessages.getBodyOffset(buffer, offset) < offset + SECRET_OFFSET + secret.length) {
      return 0;
    }
    buffer.getBytes(offset + SECRET_OFFSET, secret);
    return computeDigest(secret);
  }

  private static byte[] deriveSecret(String token, long clientInstanceId) {
    byte[] tokenBytes = token.getBytes(StandardCharsets.UTF_8);
    ByteBuffer input = ByteBuffer.allocate(Long.BYTES + tokenBytes.length);
    return computeSha256(
        input.order(ByteOrder.LITTLE_ENDIAN).putLong(clientInstanceId).put(tokenBytes).array());
  }

  private static long computeDigest(byte[] secret) {
    return ByteBuffer.wrap(computeSha256(secret)).order(ByteOrder.LITTLE_ENDIAN).getLong();
  }

  private static byte[] computeSha256(byte[] input) {
    try {
      return MessageDigest.getInstance("SHA-256").digest(input);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK has no SHA-256", e);
    }
  }

  /** Returns the whole message. */
  public byte[] encodeWithSecret(String token) {
    byte[] message = encode(hashToken(token));
    byte[] secret = deriveSecret(token, clientInstanceId);
    System.arraycopy(secret, 0, message, SECRET_OFFSET, secret.length);
    return message;
  }

  /** Returns the whole message, with a secret of zeros. */
  public byte[] encode(byte[] tokenHash) {
    byte[] message = new byte[GatewayMessages.HEADER_LENGTH + LeaseRenewalEncoder.BLOCK_LENGTH];
    new LeaseRenewalEncoder()
        .wrapAndApplyHeader(new UnsafeBuffer(message), 0, new MessageHeaderEncoder())
        .gatewayId(gatewayId)
        .clientInstanceId(clientInstanceId)
        .number(number);
    try {
      Mac mac = Mac.getInstance(ALGORITHM);
      mac.init(new SecretKeySpec(tokenHash, ALGORITHM));
      mac.update(message, GatewayMessages.HEADER_LENGTH, LeaseRenewalDecoder.tagEncodingOffset());
      mac.doFinal(message, TAG_OFFSET);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK has no " + ALGORITHM, e);
    }
    return message;
  }

  /** Returns whether the decoded message at {@code offset} has the tag for {@code tokenHash}. */
  public boolean verifyTag(DirectBuffer buffer, int offset, byte[] tokenHash) {
    byte[] expected = encode(tokenHash);
    byte[] actual = expected.clone();
    buffer.getBytes(offset + TAG_OFFSET, actual, TAG_OFFSET, LeaseRenewalDecoder.tagLength());
    return MessageDigest.isEqual(expected, actual);
  }
}
