package org.bilbrook.server.config;

/** Range validation for the settings records of the cluster file. */
public final class SettingRanges {
  private SettingRanges() {}

  /**
   * Throws {@link IllegalArgumentException} unless {@code value} is in {@code [minimum, maximum]}.
   *
   * @param key the setting's key in the cluster file, with which the error message starts
   * @param unit the unit that the error message names, or empty for none
   */
  public static void checkRange(String key, long value, long minimum, long maximum, String unit) {
    if (value < minimum || value > maximum) {
      String unitSuffix = unit.isEmpty() ? "" : " " + unit;
      throw new IllegalArgumentException(
          "%s must be in [%d, %d]%s, but is %d"
              .formatted(key, minimum, maximum, unitSuffix, value));
    }
  }
}
