package org.bilbrook.protocol;

/**
 * Each change that an earlier release cannot read or recompute, with the first format level at
 * which a node may write it. A reader accepts it at every level. See docs/reference/formats.md.
 */
public enum FormatChange {
  /** A lease renewal needs its client's secret, which an ingress of 0.4.0 does not forward. */
  RENEWAL_SECRET(2);

  private final int firstLevel;

  FormatChange(int firstLevel) {
    this.firstLevel = firstLevel;
  }

  /** Returns whether a node may write this change while the logged level is {@code formatLevel}. */
  public boolean isEnabledAt(int formatLevel) {
    return formatLevel >= firstLevel;
  }
}
