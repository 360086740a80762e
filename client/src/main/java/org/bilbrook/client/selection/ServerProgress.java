package org.bilbrook.client.selection;

/**
 * The position that a server reports in a {@code ServerStatus} message.
 *
 * @param term of the latest leader that the server has heard from
 * @param positionNs the market time up to which the server has that leader's output
 */
public record ServerProgress(long epoch, long term, long positionNs) {
  /** Terms are comparable only within an epoch. */
  boolean isBefore(ServerProgress other) {
    return (epoch == other.epoch && term != other.term)
        ? term < other.term
        : positionNs < other.positionNs;
  }
}
