package org.bilbrook.protocol;

/**
 * The format levels at which a release can run. A level fixes the version of every format that
 * nodes store or send to each other. See docs/reference/formats.md.
 */
public record FormatLevels(int oldest, int newest) {
  /** The level of a log that records none. */
  public static final int INITIAL_LEVEL = 1;

  /** Those of this release. */
  public static final FormatLevels SUPPORTED = new FormatLevels(1, 2);

  public boolean hasLevel(int level) {
    return level >= oldest && level <= newest;
  }

  public String formatRange() {
    return oldest == newest ? Integer.toString(oldest) : oldest + " to " + newest;
  }
}
