package org.bilbrook.tools.acceptance;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.bilbrook.client.Credentials;
import org.bilbrook.client.Endpoint;

/**
 * The credentials of a recording, of firms that have never traded.
 *
 * @param traders one entry for each gateway, as is {@code limited}
 * @param limited the gateways of a firm with the rate limit {@link #LIMITED_FIRM_RATE}
 */
record Firms(
    List<Credentials> traders,
    List<Credentials> limited,
    Credentials publisher,
    List<Credentials> participants,
    Path revokedFile) {

  static final int LIMITED_FIRM_RATE = 1000;

  /**
   * Reads {@code gateway*}, {@code participant*} and {@code publisher.credentials}, and {@code
   * limited.credentials} if it exists.
   */
  static Firms loadFirms(Path directory) throws IOException {
    Path limitedFile = directory.resolve("limited.credentials");
    return new Firms(
        loadCredentials(directory, "gateway*.credentials").stream()
            .flatMap(firm -> splitByGateway(firm, firm.ingresses()).stream())
            .toList(),
        Files.exists(limitedFile) ? splitLimitedFirm(Credentials.load(limitedFile)) : List.of(),
        Credentials.load(directory.resolve("publisher.credentials")),
        loadCredentials(directory, "participant*.credentials"),
        directory.resolve("revoked.credentials"));
  }

  /** Returns the credentials of all gateways by rank; the publisher is last. */
  List<Credentials> listGateways() {
    return Stream.of(traders, limited, List.of(publisher)).flatMap(List::stream).toList();
  }

  /** Returns the gateway's share of its firm's rate limit, or 0. */
  int getRateLimit(int rank) {
    return rank >= traders.size() && rank < traders.size() + limited.size()
        ? LIMITED_FIRM_RATE / limited.size()
        : 0;
  }

  /**
   * Each worker grants its own burst, but a client names only its node. So that every move is
   * visible, the firm uses one worker of each node.
   */
  private static List<Credentials> splitLimitedFirm(Credentials firm) {
    Map<String, Endpoint> ingresses = new LinkedHashMap<>();
    firm.ingresses().forEach(endpoint -> ingresses.putIfAbsent(endpoint.node(), endpoint));
    return splitByGateway(firm, List.copyOf(ingresses.values()));
  }

  private static List<Credentials> splitByGateway(Credentials firm, List<Endpoint> ingresses) {
    return firm.gatewayIds().stream()
        .map(
            id ->
                new Credentials(
                    firm.firm(),
                    firm.token(),
                    firm.caCertificate(),
                    List.of(id),
                    ingresses,
                    firm.relays()))
        .toList();
  }

  private static List<Credentials> loadCredentials(Path directory, String glob) throws IOException {
    List<Credentials> firms = new ArrayList<>();
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, glob)) {
      for (Path file : files) {
        firms.add(Credentials.load(file));
      }
    }
    if (firms.isEmpty()) {
      throw new IOException(directory + " has no file that matches " + glob);
    }
    firms.sort(Comparator.comparing(Credentials::firm));
    return firms;
  }
}
