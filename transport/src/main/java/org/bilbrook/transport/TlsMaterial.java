package org.bilbrook.transport;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.naming.ldap.Rdn;
import javax.net.ssl.KeyManager;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/**
 * The trusted CA certificates and, optionally, this process's certificate and private key.
 * Thread-safe; creation takes milliseconds, so share one instance. The factory methods throw {@link
 * IllegalArgumentException} for malformed PEM text.
 */
public final class TlsMaterial {
  private static final Pattern PRIVATE_KEY_PATTERN =
      Pattern.compile("-----BEGIN PRIVATE KEY-----([^-]+)-----END PRIVATE KEY-----");
  // The key store exists only in memory.
  private static final char[] KEY_STORE_PASSWORD = {};

  private record Identity(String name, X509Certificate certificate, PrivateKey key) {}

  private record Keys(SSLContext context, @Nullable Identity identity) {}

  /** Shared with the copies that differ in their claims or locator. */
  private final AtomicReference<Keys> keys;

  private final MembershipClaims claims;
  private final PeerLocator locator;

  private TlsMaterial(SSLContext context, @Nullable Identity identity) {
    this(
        new AtomicReference<>(new Keys(context, identity)),
        MembershipClaims.NONE,
        PeerLocator.FIXED);
  }

  private TlsMaterial(AtomicReference<Keys> keys, MembershipClaims claims, PeerLocator locator) {
    this.locator = locator;
    this.keys = keys;
    this.claims = claims;
  }

  /** Creates material that verifies servers and has no identity, as a firm's client does. */
  public static TlsMaterial fromPem(String caCertificatePem) {
    try {
      return new TlsMaterial(createContext(caCertificatePem, new KeyManager[0]), null);
    } catch (GeneralSecurityException | IOException e) {
      throw new IllegalArgumentException("invalid CA certificate: " + e.getMessage(), e);
    }
  }

  /** Creates material with an identity; {@code privateKeyPem} is unencrypted PKCS #8. */
  public static TlsMaterial fromPem(
      String caCertificatePem, String certificatePem, String privateKeyPem) {
    try {
      X509Certificate[] chain = parseCertificates(certificatePem);
      PrivateKey key = parsePrivateKey(privateKeyPem, chain[0].getPublicKey().getAlgorithm());
      KeyStore keyStore = createKeyStore();
      keyStore.setKeyEntry("identity", key, KEY_STORE_PASSWORD, chain);
      var factory = KeyManagerFactory.getInstance("SunX509");
      factory.init(keyStore, KEY_STORE_PASSWORD);
      return new TlsMaterial(
          createContext(caCertificatePem, factory.getKeyManagers()),
          new Identity(getCommonName(chain[0]), chain[0], key));
    } catch (GeneralSecurityException | IOException e) {
      throw new IllegalArgumentException("invalid TLS material: " + e.getMessage(), e);
    }
  }

  /** Reads the three PEM files of {@link #fromPem(String, String, String)}. */
  public static TlsMaterial load(Path caCertificateFile, Path certificateFile, Path privateKeyFile)
      throws IOException {
    return fromPem(
        Files.readString(caCertificateFile),
        Files.readString(certificateFile),
        Files.readString(privateKeyFile));
  }

  /** Returns a copy whose handshakes with other nodes offer and check {@code newClaims}. */
  public TlsMaterial withClaims(MembershipClaims newClaims) {
    return new TlsMaterial(keys, newClaims, locator);
  }

  /** Returns a copy whose outbound links find their peers through {@code newLocator}. */
  public TlsMaterial withLocator(PeerLocator newLocator) {
    return new TlsMaterial(keys, claims, newLocator);
  }

  /** Makes later handshakes of this material and its copies use the keys of {@code other}. */
  public void replaceKeys(TlsMaterial other) {
    keys.set(other.getKeys());
  }

  /** Returns a copy that {@link #replaceKeys} on this material does not change. */
  public TlsMaterial copyCurrentKeys() {
    return new TlsMaterial(new AtomicReference<>(getKeys()), claims, locator);
  }

  /** Returns the common name of this process's certificate, or null without an identity. */
  public @Nullable String getName() {
    Identity identity = getKeys().identity;
    return identity == null ? null : identity.name();
  }

  /** Returns this process's certificate; valid only with an identity. */
  public X509Certificate getCertificate() {
    return Objects.requireNonNull(getKeys().identity).certificate();
  }

  /** Returns the key of {@link #getCertificate}. */
  public PrivateKey getPrivateKey() {
    return Objects.requireNonNull(getKeys().identity).key();
  }

  /** Returns the context, for servers outside this transport such as an HTTPS endpoint. */
  public SSLContext getContext() {
    return getKeys().context;
  }

  private Keys getKeys() {
    return Objects.requireNonNull(keys.get());
  }

  PeerLocator getLocator() {
    return locator;
  }

  MembershipClaims getClaims() {
    return claims;
  }

  static String getCommonName(X509Certificate certificate) throws CertificateException {
    String subject = certificate.getSubjectX500Principal().getName();
    try {
      for (Rdn rdn : new LdapName(subject).getRdns()) {
        if (rdn.getType().equalsIgnoreCase("CN")) {
          return rdn.getValue().toString();
        }
      }
    } catch (InvalidNameException e) {
      throw new CertificateException("certificate subject '" + subject + "' is malformed", e);
    }
    throw new CertificateException("certificate subject '" + subject + "' has no common name");
  }

  private static SSLContext createContext(String caCertificatePem, KeyManager[] keyManagers)
      throws GeneralSecurityException, IOException {
    KeyStore trustStore = createKeyStore();
    for (X509Certificate certificate : parseCertificates(caCertificatePem)) {
      trustStore.setCertificateEntry("ca-" + trustStore.size(), certificate);
    }
    var factory = TrustManagerFactory.getInstance("PKIX");
    factory.init(trustStore);
    SSLContext context = SSLContext.getInstance("TLSv1.3");
    context.init(keyManagers, factory.getTrustManagers(), null);
    return context;
  }

  // JKS rather than PKCS #12, whose key derivation adds about 100 ms to every process start.
  private static KeyStore createKeyStore() throws GeneralSecurityException, IOException {
    KeyStore keyStore = KeyStore.getInstance("JKS");
    keyStore.load(null, null);
    return keyStore;
  }

  static X509Certificate[] parseCertificates(String pem) throws CertificateException {
    X509Certificate[] certificates =
        CertificateFactory.getInstance("X.509")
            .generateCertificates(new ByteArrayInputStream(pem.getBytes(StandardCharsets.US_ASCII)))
            .toArray(new X509Certificate[0]);
    if (certificates.length == 0) {
      throw new CertificateException("the PEM text has no CERTIFICATE block");
    }
    return certificates;
  }

  private static PrivateKey parsePrivateKey(String pem, String algorithm)
      throws GeneralSecurityException {
    Matcher matcher = PRIVATE_KEY_PATTERN.matcher(pem);
    if (!matcher.find()) {
      throw new GeneralSecurityException("the PEM text has no PKCS #8 PRIVATE KEY block");
    }
    byte[] encoded = Base64.getMimeDecoder().decode(matcher.group(1));
    return KeyFactory.getInstance(algorithm).generatePrivate(new PKCS8EncodedKeySpec(encoded));
  }
}
