package org.bilbrook.transport;

import java.nio.ByteBuffer;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;

/**
 * The TLS handshake of one connection, as steps from input bytes to output bytes.
 *
 * <p>Whole steps run on an executor, not only the engine's delegated tasks, because creating the
 * engine and its key shares also takes up to milliseconds. The network's thread only cancels this
 * object while a step runs.
 */
final class TlsHandshake {
  // Not the pool of the network, because steps run on other threads.
  private final ByteQueuePool queuePool = new ByteQueuePool();

  /** Bytes from the peer; after the last step, the start of its application data. */
  final ByteQueue input = new ByteQueue(queuePool);

  /** Bytes for the peer, including the alert after a failure. */
  final ByteQueue output = new ByteQueue(queuePool);

  private final Security security;
  private @Nullable SSLEngine engine;
  private @Nullable String peerName;
  private @Nullable String failure;
  private @Nullable String claimDifference;
  private boolean isFinished;
  private volatile boolean isCancelled;

  TlsHandshake(Security security) {
    this.security = security;
  }

  /** Returns the engine once the peer is authenticated, and null until then. */
  @Nullable SSLEngine getFinishedEngine() {
    return isFinished ? engine : null;
  }

  @Nullable String getPeerName() {
    return peerName;
  }

  @Nullable String getFailure() {
    return failure;
  }

  /** Returns why this server refused the client's {@link MembershipClaims}, or null. */
  @Nullable String getClaimDifference() {
    return claimDifference;
  }

  /** Skips a step that has not started, so that abandoned attempts do not delay live ones. */
  void cancelHandshake() {
    isCancelled = true;
  }

  /** Advances until the handshake finishes, fails or requires more input. */
  void runStep() {
    if (isCancelled) {
      return;
    }
    ByteBuffer scratch = ByteBuffer.allocate(IoBuffers.MAX_TLS_RECORD_LENGTH);
    try {
      if (engine == null) {
        engine = security.createEngine();
        applyClaims(engine);
        engine.beginHandshake();
      }
      if (advanceHandshake(engine, scratch)) {
        authenticatePeer(engine);
        isFinished = true;
      }
    } catch (SSLException | CertificateException | RuntimeException e) {
      failure = "TLS handshake failed: " + describeError(e);
      if (engine != null) {
        writeAlert(engine, scratch);
      }
    }
  }

  /** The operator's client offers no claims, so the selector is not called for it. */
  private void applyClaims(SSLEngine engine) {
    MembershipClaims claims = security.getClaims();
    if (claims.equals(MembershipClaims.NONE)) {
      return;
    }
    if (engine.getUseClientMode()) {
      SSLParameters parameters = engine.getSSLParameters();
      parameters.setApplicationProtocols(claims.encodeOffer());
      engine.setSSLParameters(parameters);
    } else {
      engine.setHandshakeApplicationProtocolSelector(
          (unused, offer) -> {
            claimDifference = claims.findDifference(offer);
            return claimDifference == null ? offer.get(0) : null;
          });
    }
  }

  private String describeError(Exception error) {
    String message = String.valueOf(error.getMessage());
    return message.contains("no_application_protocol")
        ? "the peer's cluster file differs in one of: "
            + String.join(", ", security.getClaims().encodeOffer())
        : message;
  }

  private boolean advanceHandshake(SSLEngine engine, ByteBuffer scratch) throws SSLException {
    while (true) {
      switch (engine.getHandshakeStatus()) {
        case NEED_TASK -> engine.getDelegatedTask().run();
        case NEED_WRAP -> requireOk(wrapRecords(engine, scratch));
        case NEED_UNWRAP, NEED_UNWRAP_AGAIN -> {
          SSLEngineResult result = engine.unwrap(input.getContent(), scratch.clear());
          if (result.getStatus() == SSLEngineResult.Status.BUFFER_UNDERFLOW) {
            return false;
          }
          requireOk(result);
          input.remove(result.bytesConsumed());
        }
        case FINISHED, NOT_HANDSHAKING -> {
          return true;
        }
      }
    }
  }

  private SSLEngineResult wrapRecords(SSLEngine engine, ByteBuffer scratch) throws SSLException {
    SSLEngineResult result = engine.wrap(ByteBuffer.allocate(0), scratch.clear());
    output.append(scratch.flip());
    return result;
  }

  private void authenticatePeer(SSLEngine engine) throws SSLException, CertificateException {
    if (!engine.getUseClientMode() && !engine.getNeedClientAuth()) {
      return;
    }
    var certificate = (X509Certificate) engine.getSession().getPeerCertificates()[0];
    peerName = TlsMaterial.getCommonName(certificate);
    String expectedName = security.getExpectedPeerName();
    if (expectedName != null && !expectedName.equals(peerName)) {
      throw new CertificateException(
          "the peer's certificate names '" + peerName + "', expected '" + expectedName + "'");
    }
  }

  private void writeAlert(SSLEngine engine, ByteBuffer scratch) {
    engine.closeOutbound();
    try {
      // Handshake records that were queued before the failure precede the alert.
      int producedLength;
      do {
        producedLength = wrapRecords(engine, scratch).bytesProduced();
      } while (producedLength > 0);
    } catch (SSLException e) {
      failure += " (no alert was sent: " + e.getMessage() + ")";
    }
  }

  private static void requireOk(SSLEngineResult result) throws SSLException {
    if (result.getStatus() != SSLEngineResult.Status.OK) {
      throw new SSLException("the engine reported " + result.getStatus());
    }
  }
}
