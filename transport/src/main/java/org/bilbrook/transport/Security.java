package org.bilbrook.transport;

import java.net.InetSocketAddress;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;

/** How one side of a connection is protected: not at all, or by TLS 1.3 under the cluster CA. */
public final class Security {
  private static final int NO_BASE_PORT = 0;

  /** Plain TCP, for data that is already encrypted and authenticated. */
  public static final Security PLAIN = new Security(null, null, false, NO_BASE_PORT);

  // AES-128 first: it needs 10 rounds where AES-256 needs 14.
  private static final String[] CIPHER_SUITES = {
    "TLS_AES_128_GCM_SHA256", "TLS_AES_256_GCM_SHA384"
  };
  private static final String[] PROTOCOLS = {"TLSv1.3"};

  private final @Nullable TlsMaterial material;
  private final @Nullable String expectedPeerName;
  private final boolean isClientCertificateRequired;
  private final int peerBasePort;

  private Security(
      @Nullable TlsMaterial material,
      @Nullable String expectedPeerName,
      boolean isClientCertificateRequired,
      int peerBasePort) {
    this.peerBasePort = peerBasePort;
    this.material = material;
    this.expectedPeerName = expectedPeerName;
    this.isClientCertificateRequired = isClientCertificateRequired;
  }

  /** For a listener whose clients present no certificate. */
  public static Security forServer(TlsMaterial material) {
    return new Security(requireIdentity(material), null, false, NO_BASE_PORT);
  }

  /**
   * For a listener whose clients must present a certificate of the cluster CA. The acceptor
   * authorizes them by {@link Connection#getPeerName()}.
   */
  public static Security forMutualServer(TlsMaterial material) {
    return new Security(requireIdentity(material), null, true, NO_BASE_PORT);
  }

  /**
   * For an outbound connection whose server must present a certificate of the cluster CA with the
   * common name {@code expectedPeerName}. The client presents its certificate if it has one.
   */
  public static Security forClient(TlsMaterial material, String expectedPeerName) {
    return new Security(material, expectedPeerName, false, NO_BASE_PORT);
  }

  /**
   * Like {@link #forClient}, for a link that follows its peer through the material's {@link
   * PeerLocator}.
   *
   * @param peerBasePort the peer's first port at the link's configured address
   */
  public static Security forPeer(TlsMaterial material, String peerName, int peerBasePort) {
    return new Security(material, peerName, false, peerBasePort);
  }

  /** See {@link PeerLocator#locatePort}. Only the peer of {@link #forPeer} can move. */
  public Supplier<List<InetSocketAddress>> locatePort(InetSocketAddress address) {
    return material == null || expectedPeerName == null || peerBasePort == NO_BASE_PORT
        ? PeerLocator.FIXED.locatePort("", address, 0)
        : material
            .getLocator()
            .locatePort(expectedPeerName, address, address.getPort() - peerBasePort);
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
