package org.bilbrook.transport;

import java.io.DataInputStream;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.security.DigestException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/**
 * A cryptographic generator that keeps no state between draws, so that a process that resumes from
 * a snapshot of its memory repeats no key. Each draw hashes new bytes of the kernel, which reseeds
 * when the hypervisor reports a restore, with the time in nanoseconds, for hypervisors that do not.
 * Thread-safe.
 */
public final class KernelRandom implements RandomGenerator {
  private static final String DEVICE_PATH = "/dev/urandom";
  private static final int BLOCK_LENGTH = 32;

  private final DataInputStream source;
  private final LongSupplier clockNs;
  private final MessageDigest digest;
  private final byte[] block = new byte[BLOCK_LENGTH + Long.BYTES];
  private final ByteBuffer blockView = ByteBuffer.wrap(block);

  KernelRandom(InputStream source, LongSupplier clockNs) {
    this.source = new DataInputStream(source);
    this.clockNs = clockNs;
    try {
      digest = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("the JDK lacks SHA-256", e);
    }
  }

  /** Opens a generator, whose file descriptor stays open while it is reachable. */
  public static KernelRandom openGenerator() {
    try {
      return new KernelRandom(new FileInputStream(DEVICE_PATH), System::nanoTime);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot open " + DEVICE_PATH + ": " + e, e);
    }
  }

  @Override
  public synchronized long nextLong() {
    drawBlock();
    return blockView.getLong(0);
  }

  @Override
  public synchronized void nextBytes(byte[] bytes) {
    for (int offset = 0; offset < bytes.length; offset += BLOCK_LENGTH) {
      drawBlock();
      System.arraycopy(block, 0, bytes, offset, Math.min(BLOCK_LENGTH, bytes.length - offset));
    }
  }

  private void drawBlock() {
    try {
      source.readFully(block, 0, BLOCK_LENGTH);
      blockView.putLong(BLOCK_LENGTH, clockNs.getAsLong());
      digest.update(block);
      digest.digest(block, 0, BLOCK_LENGTH);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read " + DEVICE_PATH + ": " + e, e);
    } catch (DigestException e) {
      throw new IllegalStateException("SHA-256 has more than " + BLOCK_LENGTH + " bytes", e);
    }
  }
}
