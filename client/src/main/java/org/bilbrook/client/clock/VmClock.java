package org.bilbrook.client.clock;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** The VMClock device, through which a hypervisor announces a live migration. */
record VmClock(Path device) {
  static final VmClock SYSTEM = new VmClock(Path.of("/dev/vmclock0"));

  private static final int MAGIC_NUMBER = 0x4B4C4356;
  private static final int DISRUPTION_MARKER_OFFSET = 16;

  /** Returns a value that changes whenever the host's clock is disrupted. */
  long readDisruptionMarker() throws IOException {
    ByteBuffer page =
        ByteBuffer.allocate(DISRUPTION_MARKER_OFFSET + Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    try (FileChannel channel = FileChannel.open(device)) {
      channel.read(page);
    } catch (IOException cause) {
      throw new IOException(
          "ClockBound has disruption support enabled, but " + device + " is unreadable", cause);
    }
    if (page.hasRemaining() || page.getInt(0) != MAGIC_NUMBER) {
      throw new IOException(device + " is not a VMClock device: its magic number is missing");
    }
    return page.getLong(DISRUPTION_MARKER_OFFSET);
  }
}
