package org.bilbrook.protocol;

/** Bytes that do not conform to a wire or file format, or that have an unsupported version. */
public final class FormatException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  public FormatException(String message) {
    super(message);
  }

  /** Throws unless {@code actualVersion} is the {@code supportedVersion} of the named format. */
  public static void checkVersion(String formatName, int actualVersion, int supportedVersion) {
    checkVersion(formatName, actualVersion, supportedVersion, supportedVersion);
  }

  /** Throws unless {@code actualVersion} is from {@code oldestVersion} to {@code newestVersion}. */
  public static void checkVersion(
      String formatName, int actualVersion, int oldestVersion, int newestVersion) {
    if (actualVersion < oldestVersion || actualVersion > newestVersion) {
      throw new FormatException(
          "%s has format version %d, but this release reads %s"
              .formatted(
                  formatName,
                  actualVersion,
                  oldestVersion == newestVersion
                      ? "version " + newestVersion
                      : "versions " + oldestVersion + " to " + newestVersion));
    }
  }
}
