package org.bilbrook.client.clock;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** The PTP hardware clocks whose drivers publish an error bound, as Amazon's ENA driver does. */
record HardwareClocks(Path devicesDirectory) {
  static final HardwareClocks SYSTEM = new HardwareClocks(Path.of("/sys/bus/pci/devices"));

  /** Returns the largest published bound, or {@link ClockSource#NO_BOUND} if there is none. */
  long readMaxBoundNs() throws IOException {
    long boundNs = ClockSource.NO_BOUND;
    if (!Files.isDirectory(devicesDirectory)) {
      return boundNs;
    }
    try (DirectoryStream<Path> devices = Files.newDirectoryStream(devicesDirectory)) {
      for (Path device : devices) {
        Path file = device.resolve("phc_error_bound");
        if (Files.exists(file)) {
          boundNs = Math.max(boundNs, readBoundNs(file));
        }
      }
    }
    return boundNs;
  }

  private static long readBoundNs(Path file) throws IOException {
    String text = Files.readString(file).strip();
    try {
      return Integer.toUnsignedLong(Integer.parseUnsignedInt(text));
    } catch (NumberFormatException cause) {
      throw new IOException(file + " holds '" + text + "', expected nanoseconds", cause);
    }
  }
}
