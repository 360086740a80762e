package org.bilbrook.protocol;

/** Range validation for the settings records of the cluster file. */
public final class SettingRanges {
  private SettingRanges() {}

  /** Like {@link #checkRange}, without a maximum. */
  public static void checkMinimum(String key, long value, long minimum, String unit) {
    if (value < minimum) {
      throw new IllegalArgumentException(
          "%s must be at least %d%s, but is %d".formatted(key, minimum, formatUnit(unit), value));
    }
  }

  /**
   * Throws {@link IllegalArgumentException} unless {@code value} is in {@code [minimum, maximum]}.
   *
   * @param key the setting's key in the cluster file, with which the error message starts
   * @param unit the unit that the error message names, or empty for none
   */
  public static void checkRange(String key, long value, long minimum, long maximum, String unit) {
    if (value < minimum || value > maximum) {
      throw new IllegalArgumentException(
          "%s must be in [%d, %d]%s, but is %d"
              .formatted(key, minimum, maximum, formatUnit(unit), value));
    }
  }

  private static String formatUnit(String unit) {
    return unit.isEmpty() ? "" : " " + unit;
  }
}
