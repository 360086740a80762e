package org.bilbrook.transport;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Values of the cluster file on which two nodes must agree before they exchange any message. The
 * client of a TLS handshake offers each claim as an ALPN protocol name {@code key=value}.
 *
 * @param offeredClaims what this node claims as a client
 * @param acceptedClaims the value that this node, as a server, requires for each key that is
 *     offered
 */
public record MembershipClaims(
    Map<String, String> offeredClaims, Map<String, String> acceptedClaims) {
  static final MembershipClaims NONE = new MembershipClaims(Map.of(), Map.of());

  String[] encodeOffer() {
    return new TreeMap<>(offeredClaims)
        .entrySet().stream()
            .map(claim -> claim.getKey() + "=" + claim.getValue())
            .toArray(String[]::new);
  }

  /** Describes the first claim of {@code offer} that is not accepted, or returns null. */
  @Nullable String findDifference(List<String> offer) {
    for (String claim : offer) {
      int separatorIndex = claim.indexOf('=');
      String key = claim.substring(0, Math.max(0, separatorIndex));
      String value = claim.substring(separatorIndex + 1);
      if (!value.equals(acceptedClaims.get(key))) {
        // The peer is not authenticated yet, so its text must not forge log lines.
        return "%s is %s in the peer's cluster file, but %s in this node's"
            .formatted(key, value, acceptedClaims.getOrDefault(key, "absent"))
            .replaceAll("\\P{Print}", "?");
      }
    }
    return null;
  }
}
