package org.bilbrook.server.node.admin;

/**
 * The tokens that authenticate a firm, and the operator's restrictions on it.
 *
 * @param tokenHash SHA-256 of the firm's token, in hexadecimal
 * @param previousTokenHash hash of the token before the last rotation, or empty without an overlap
 * @param overlapEndMs Unix time at which {@code previousTokenHash} expires
 * @param readOnlyTokenHash hash of a token that permits only the firm's feed, or empty
 * @param isSuspended whether the firm's orders are refused; it keeps its token and its feed
 * @param allowsCancels whether its cancel-only orders are accepted although it is suspended
 * @param isRevoked whether the firm's logons are refused
 */
public record FirmAccess(
    String tokenHash,
    String previousTokenHash,
    long overlapEndMs,
    String readOnlyTokenHash,
    boolean isSuspended,
    boolean allowsCancels,
    boolean isRevoked) {
  /** Returns whether the token before the last rotation is still accepted at {@code unixTimeMs}. */
  public boolean hasOverlap(long unixTimeMs) {
    return !previousTokenHash.isEmpty() && unixTimeMs < overlapEndMs;
  }

  public FirmAccess withSuspended(boolean value) {
    return new FirmAccess(
        tokenHash, previousTokenHash, overlapEndMs, readOnlyTokenHash, value, false, isRevoked);
  }

  public FirmAccess withRevoked(boolean value) {
    return new FirmAccess(
        tokenHash,
        previousTokenHash,
        overlapEndMs,
        readOnlyTokenHash,
        isSuspended,
        allowsCancels,
        value);
  }

  /** Returns a copy in which {@code newTokenHash} replaces the current and the previous token. */
  FirmAccess withSingleToken(String newTokenHash) {
    return new FirmAccess(
        newTokenHash, "", 0, readOnlyTokenHash, isSuspended, allowsCancels, isRevoked);
  }

  /** Returns a copy in which the current token stays valid until {@code newOverlapEndMs}. */
  FirmAccess withOverlappingToken(String newTokenHash, long newOverlapEndMs) {
    return new FirmAccess(
        newTokenHash,
        tokenHash,
        newOverlapEndMs,
        readOnlyTokenHash,
        isSuspended,
        allowsCancels,
        isRevoked);
  }

  FirmAccess withReadOnlyToken(String newTokenHash) {
    return new FirmAccess(
        tokenHash,
        previousTokenHash,
        overlapEndMs,
        newTokenHash,
        isSuspended,
        allowsCancels,
        isRevoked);
  }

  FirmAccess withSuspensionExceptCancels() {
    return new FirmAccess(
        tokenHash, previousTokenHash, overlapEndMs, readOnlyTokenHash, true, true, isRevoked);
  }
}
