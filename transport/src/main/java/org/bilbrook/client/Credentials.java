package org.bilbrook.client;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.StringReader;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Properties;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.bilbrook.transport.TlsMaterial;

/**
 * The contents of the one file that the exchange gives a firm.
 *
 * <p>The file holds {@code key=value} lines, so that a client in any language can read it without a
 * library. Lists are comma-separated, and an endpoint is {@code node zone host port}.
 *
 * @param firm name of the firm
 * @param token secret that authenticates the firm at logon
 * @param caCertificate certificate of the cluster CA, the only issuer that a client trusts
 * @param gatewayIds gateways, including publishers, as which the firm may submit
 * @param ingresses ingress workers in this firm's order of preference
 * @param relays edge relay workers in this firm's order of preference
 */
public record Credentials(
    String firm,
    String token,
    X509Certificate caCertificate,
    List<Integer> gatewayIds,
    List<Endpoint> ingresses,
    List<Endpoint> relays) {
  private static final String FORMAT_VERSION = "1";

  /** Copies the lists. */
  public Credentials {
    gatewayIds = List.copyOf(gatewayIds);
    ingresses = List.copyOf(ingresses);
    relays = List.copyOf(relays);
  }

  /**
   * Reads a credentials file.
   *
   * @throws IOException if {@code file} is unreadable, malformed or of another format version
   */
  public static Credentials load(Path file) throws IOException {
    if (Files.isDirectory(file)) {
      throw new IOException(file + " is a directory; expected a credentials file");
    }
    try {
      return parse(Files.readString(file));
    } catch (CharacterCodingException e) {
      throw new IOException(file + " is not a valid credentials file: it is not UTF-8", e);
    } catch (IllegalArgumentException e) {
      throw new IOException(file + " is not a valid credentials file: " + e.getMessage(), e);
    }
  }

  /**
   * Parses the text of a credentials file.
   *
   * @throws IllegalArgumentException if {@code text} is malformed or of another format version
   */
  public static Credentials parse(String text) {
    Properties properties = new Properties();
    try {
      properties.load(new StringReader(text.replaceFirst("^\uFEFF", "")));
    } catch (IOException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
    String version = getValue(properties, "version");
    if (!version.equals(FORMAT_VERSION)) {
      throw new IllegalArgumentException(
          "version is " + version + ", but this library reads version " + FORMAT_VERSION);
    }
    return new Credentials(
        getValue(properties, "firm"),
        getValue(properties, "token"),
        decodeCertificate(getValue(properties, "ca_certificate")),
        parseList(properties, "gateway_ids", Integer::valueOf),
        parseList(properties, "ingresses", Credentials::parseEndpoint),
        parseList(properties, "relays", Credentials::parseEndpoint));
  }

  /** Returns the text of the credentials file, which includes the token. */
  public String toFileText() {
    return String.join(
        "\n",
        "# Bilbrook credentials. The token is a secret.",
        "version=" + FORMAT_VERSION,
        "firm=" + firm,
        "token=" + token,
        "gateway_ids=" + formatList(gatewayIds, String::valueOf),
        "ingresses=" + formatList(ingresses, Credentials::formatEndpoint),
        "relays=" + formatList(relays, Credentials::formatEndpoint),
        "ca_certificate=" + encodeCertificate(),
        "");
  }

  /** Creates TLS material that trusts only the cluster CA. */
  public TlsMaterial createTlsMaterial() {
    return TlsMaterial.fromPem(
        "-----BEGIN CERTIFICATE-----\n" + encodeCertificate() + "\n-----END CERTIFICATE-----\n");
  }

  /** Omits the token, so that credentials can be logged. */
  @Override
  public String toString() {
    return "Credentials[firm=" + firm + ", gatewayIds=" + gatewayIds + "]";
  }

  private static String getValue(Properties properties, String key) {
    String value = properties.getProperty(key);
    if (value == null) {
      throw new IllegalArgumentException("key " + key + " is missing");
    }
    return value.strip();
  }

  private static <T> List<T> parseList(
      Properties properties, String key, Function<String, T> parser) {
    String value = getValue(properties, key);
    try {
      return value.isEmpty()
          ? List.of()
          : Arrays.stream(value.split(",", -1)).map(String::strip).map(parser).toList();
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(key + " is malformed: " + e.getMessage(), e);
    }
  }

  private static <T> String formatList(List<T> values, Function<T, String> formatter) {
    return values.stream().map(formatter).collect(Collectors.joining(","));
  }

  private static Endpoint parseEndpoint(String text) {
    String[] fields = text.split("\\s+", -1);
    if (fields.length != 4) {
      throw new IllegalArgumentException("expected 'node zone host port', but got '" + text + "'");
    }
    return new Endpoint(fields[0], fields[1], fields[2], Integer.parseInt(fields[3]));
  }

  private static String formatEndpoint(Endpoint endpoint) {
    return endpoint.node() + " " + endpoint.zone() + " " + endpoint.host() + " " + endpoint.port();
  }

  private static X509Certificate decodeCertificate(String base64) {
    try {
      return (X509Certificate)
          CertificateFactory.getInstance("X.509")
              .generateCertificate(new ByteArrayInputStream(Base64.getDecoder().decode(base64)));
    } catch (CertificateException | IllegalArgumentException e) {
      throw new IllegalArgumentException("ca_certificate is not a Base64 DER certificate", e);
    }
  }

  private String encodeCertificate() {
    try {
      return Base64.getEncoder().encodeToString(caCertificate.getEncoded());
    } catch (CertificateException e) {
      throw new IllegalStateException("caCertificate cannot be encoded", e);
    }
  }
}
