package org.bilbrook.transport;

import java.net.InetSocketAddress;
import java.util.Objects;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;

/** How one side of a connection is protected: not at all, or by TLS 1.3 under the cluster CA. */
public final class Security {
  /** Plain TCP, for data that is already encrypted and authenticated. */
  public static final Security PLAIN = new Security(null, null, false);

  // AES-128 first: it needs 10 rounds where AES-256 needs 14.
  private static final String[] CIPHER_SUITES = {
    "TLS_AES_128_GCM_SHA256", "TLS_AES_256_GCM_SHA384"
  };
  private static final String[] PROTOCOLS = {"TLSv1.3"};

  private final @Nullable TlsMaterial material;
  private final @Nullable String expectedPeerName;
  private final boolean isClientCertificateRequired;

  private Security(
      @Nullable TlsMaterial material,
      @Nullable String expectedPeerName,
      boolean isClientCertificateRequired) {
    this.material = material;
    this.expectedPeerName = expectedPeerName;
    this.isClientCertificateRequired = isClientCertificateRequired;
  }

  /** For a listener whose clients present no certificate. */
  public static Security forServer(TlsMaterial material) {
    return new Security(requireIdentity(material), null, false);
  }

  /**
   * For a listener whose clients must present a certificate of the cluster CA. The acceptor
   * authorizes them by {@link Connection#getPeerName()}.
   */
  public static Security forMutualServer(TlsMaterial material) {
    return new Security(requireIdentity(material), null, true);
  }

  /**
   * For an outbound connection whose server must present a certificate of the cluster CA with the
   * common name {@code expectedPeerName}. The client presents its certificate if it has one.
   */
  public static Security forClient(TlsMaterial material, String expectedPeerName) {
    return new Security(material, expectedPeerName, false);
  }

  /** Applies the material's {@link PeerLocator} to the expected peer. */
  public @Nullable InetSocketAddress locatePeer(InetSocketAddress address, int failureCount) {
    return material == null || expectedPeerName == null
        ? address
        : material.getLocator().locatePeer(expectedPeerName, address, failureCount);
  }

  @Nullable String getExpectedPeerName() {
    return expectedPeerName;
  }

  boolean isTls() {
    return material != null;
  }

  /** Returns whether both ends have a certificate of the cluster, so that neither is a firm. */
  boolean isMutual() {
    return isClientCertificateRequired
        || (expectedPeerName != null && material != null && material.getName() != null);
  }

  MembershipClaims getClaims() {
    return material != null && isMutual() ? material.getClaims() : MembershipClaims.NONE;
  }

  void requireMode(boolean isClient) {
    if (isTls() && isClient != (expectedPeerName != null)) {
      throw new IllegalArgumentException(
          "connect requires Security.forClient, and listen forServer or forMutualServer");
    }
  }

  SSLEngine createEngine() {
    SSLContext context = Objects.requireNonNull(material).getContext();
    // A firm's client caches its TLS sessions by node, since all of a node's workers accept them.
    SSLEngine engine =
        expectedPeerName == null || isMutual()
            ? context.createSSLEngine()
            : context.createSSLEngine(expectedPeerName, 0);
    engine.setUseClientMode(expectedPeerName != null);
    engine.setEnabledProtocols(PROTOCOLS);
    engine.setEnabledCipherSuites(CIPHER_SUITES);
    engine.setNeedClientAuth(isClientCertificateRequired);
    return engine;
  }

  private static TlsMaterial requireIdentity(TlsMaterial material) {
    if (material.getName() == null) {
      throw new IllegalArgumentException("a TLS listener requires a certificate and a private key");
    }
    return material;
  }
}
