package org.bilbrook.transport;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** A seeded in-memory disk that can lose power in mid-write, fail, fill up and flip bits. */
public final class MemoryDisk implements Disk {
  private static final int BLOCK_LENGTH = 512;
  private static final int SECTOR_LENGTH = 128;

  /** Thrown by the operation during which the power fails. */
  public static final class PowerLoss extends RuntimeException {
    private static final long serialVersionUID = 1L;
  }

  private static final class Inode {
    byte[] content = {};
    long modifiedTimeMs;

    /** What survives a power cut; null if that is {@code content}. */
    byte[] durableContent;

    /** Whether no sync has followed {@link #copyUnsyncedFile}. */
    boolean isUnsyncedCopy;
  }

  private final Random random;
  private final LongSupplier clockMs;
  private final Map<String, Inode> files = new TreeMap<>();
  private final List<Runnable> unsyncedWriteUndos = new ArrayList<>();
  private Runnable writeHook = () -> {};
  private Consumer<String> readHook = _ -> {};
  private long capacityBytes = 1L << 40;
  private int operationsUntilPowerLoss;
  private boolean isFailing;
  private boolean isSyncFailing;
  private boolean isSyncSkipped;
  private long readByteCount;

  public MemoryDisk(Random random, LongSupplier clockMs) {
    this.random = random;
    this.clockMs = clockMs;
  }

  /** Returns an independent copy of the files. */
  public MemoryDisk createCopy() {
    var copy = new MemoryDisk(random, clockMs);
    files.forEach((name, inode) -> copy.replaceFile(name, inode.content));
    return copy;
  }

  /** Writes a file as {@code cp} does: unless it is synced, a power cut leaves it empty. */
  public void copyUnsyncedFile(String name, byte[] content) {
    replaceFile(name, content);
    files.get(name).durableContent = new byte[0];
    files.get(name).isUnsyncedCopy = true;
  }

  /** Makes the given modification from now, counted from 1, partial and fatal. */
  public void schedulePowerLoss(int operationCount) {
    operationsUntilPowerLoss = operationCount;
  }

  /** Makes every modification fail, as after a failed fsync. */
  public void setFailing(boolean isFailing) {
    this.isFailing = isFailing;
  }

  /** Makes each write to an open file fail, and leaves its data readable but not durable. */
  public void setSyncFailing(boolean isSyncFailing) {
    this.isSyncFailing = isSyncFailing;
  }

  /** A planted bug: recent writes return without being durable. */
  public void setSyncSkipped(boolean isSyncSkipped) {
    this.isSyncSkipped = isSyncSkipped;
  }

  public void setCapacityBytes(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** Runs {@code hook} before each modification, in place of the threads that run meanwhile. */
  public void setWriteHook(Runnable hook) {
    writeHook = hook;
  }

  /** Passes {@code hook} the name of each file before it is opened for reading. */
  public void setReadHook(Consumer<String> hook) {
    readHook = hook;
  }

  /** Loses what was not synced, and cancels a scheduled power loss. */
  public void cutPower() {
    unsyncedWriteUndos.reversed().forEach(Runnable::run);
    unsyncedWriteUndos.clear();
    for (Inode inode : files.values()) {
      if (inode.durableContent != null) {
        inode.content = inode.durableContent;
        inode.durableContent = null;
      }
    }
    operationsUntilPowerLoss = 0;
  }

  public void flipBit(String name, int offset) {
    files.get(name).content[offset] ^= (byte) (1 << random.nextInt(Byte.SIZE));
  }

  public long getReadByteCount() {
    return readByteCount;
  }

  @Override
  public int getBlockLength() {
    return BLOCK_LENGTH;
  }

  @Override
  public File openForReading(String name) {
    readHook.accept(name);
    return hasFile(name) ? new MemoryFile(name) : null;
  }

  @Override
  public File openForWriting(String name) {
    modifyState(() -> files.putIfAbsent(name, new Inode()));
    return new MemoryFile(name);
  }

  @Override
  public void allocateFile(String name, int length) {
    modifyState(() -> growFile(files.computeIfAbsent(name, _ -> new Inode()), length));
  }

  @Override
  public void writeZeros(String name, int offset, int length) {
    modifyState(() -> Arrays.fill(files.get(name).content, offset, offset + length, (byte) 0));
  }

  @Override
  public byte[] readAll(String name) {
    return hasFile(name) ? files.get(name).content.clone() : null;
  }

  @Override
  public void replaceFile(String name, byte[]... parts) {
    var content = new ByteArrayOutputStream();
    Arrays.stream(parts).forEach(content::writeBytes);
    var inode = new Inode();
    inode.content = content.toByteArray();
    inode.modifiedTimeMs = clockMs.getAsLong();
    modifyState(() -> files.put(name, inode));
  }

  @Override
  public void renameFile(String source, String target) {
    modifyState(
        () -> {
          requireFile(source);
          files.put(target, files.remove(source));
        });
  }

  @Override
  public boolean renameIfAbsent(String source, String target) {
    modifyState(() -> files.putIfAbsent(target, requireFile(source)));
    if (!files.get(source).equals(files.get(target))) {
      return false;
    }
    deleteFile(source);
    return true;
  }

  /** As on Linux, a sync does not repeat a write that has failed. */
  @Override
  public void syncFile(String name) {
    Inode inode = files.get(name);
    if (inode != null && inode.isUnsyncedCopy) {
      inode.durableContent = null;
      inode.isUnsyncedCopy = false;
    }
  }

  @Override
  public void syncAllFiles() {
    files.keySet().forEach(this::syncFile);
  }

  @Override
  public void deleteFile(String name) {
    modifyState(() -> files.remove(name));
  }

  @Override
  public boolean hasFile(String name) {
    return files.containsKey(name);
  }

  @Override
  public long getFileLength(String name) {
    return hasFile(name) ? files.get(name).content.length : -1;
  }

  @Override
  public boolean hasOtherLinks(String name) {
    return Collections.frequency(files.values(), requireFile(name)) > 1;
  }

  @Override
  public void visitNames(Consumer<String> visitor) {
    List.copyOf(files.keySet()).forEach(visitor);
  }

  @Override
  public long getModifiedTimeMs(String name) {
    return requireFile(name).modifiedTimeMs;
  }

  @Override
  public long getFreeBytes() {
    long freeBytes = capacityBytes;
    for (Inode inode : files.values()) {
      freeBytes -= inode.content.length;
    }
    return freeBytes;
  }

  private void modifyState(Runnable change) {
    writeHook.run();
    boolean isInterrupted = startOperation();
    if (!isInterrupted || random.nextBoolean()) {
      change.run();
    }
    if (isInterrupted) {
      throw new PowerLoss();
    }
  }

  private Inode requireFile(String name) {
    if (!hasFile(name)) {
      throw new UncheckedIOException(new IOException(name + " does not exist"));
    }
    return files.get(name);
  }

  /** Returns whether the power fails during this operation. */
  private boolean startOperation() {
    if (isFailing) {
      throw new UncheckedIOException(new IOException("Input/output error"));
    }
    return operationsUntilPowerLoss > 0 && --operationsUntilPowerLoss == 0;
  }

  private void growFile(Inode inode, int length) {
    if (length > inode.content.length) {
      if (length - inode.content.length > getFreeBytes()) {
        throw new UncheckedIOException(new IOException("No space left on device"));
      }
      inode.content = Arrays.copyOf(inode.content, length);
    }
  }

  private final class MemoryFile implements File {
    private final String name;
    private final Inode inode;

    MemoryFile(String name) {
      this.name = name;
      inode = files.get(name);
    }

    @Override
    public void read(long offset, ByteBuffer target) {
      checkAlignment(offset, target);
      readByteCount += target.remaining();
      int start = (int) Math.min(offset, inode.content.length);
      target.put(Arrays.copyOfRange(inode.content, start, start + target.remaining()));
    }

    @Override
    public void write(long offset, ByteBuffer source) {
      checkAlignment(offset, source);
      writeHook.run();
      boolean isInterrupted = startOperation();
      growFile(inode, (int) offset + source.remaining());
      if (isSyncFailing && inode.durableContent == null) {
        inode.durableContent = inode.content.clone();
      }
      if (isSyncSkipped) {
        byte[] previous =
            Arrays.copyOfRange(inode.content, (int) offset, (int) offset + source.remaining());
        unsyncedWriteUndos.add(
            () -> System.arraycopy(previous, 0, inode.content, (int) offset, previous.length));
        if (unsyncedWriteUndos.size() > 8) {
          unsyncedWriteUndos.removeFirst();
        }
      }
      for (int index = 0; index < source.remaining(); index += SECTOR_LENGTH) {
        if (!isInterrupted || random.nextBoolean()) {
          source.get(source.position() + index, inode.content, (int) offset + index, SECTOR_LENGTH);
        }
      }
      inode.modifiedTimeMs = clockMs.getAsLong();
      if (isInterrupted) {
        throw new PowerLoss();
      }
      if (isSyncFailing) {
        throw new UncheckedIOException(new IOException("Input/output error"));
      }
      if (inode.durableContent != null) {
        inode.durableContent = Arrays.copyOf(inode.durableContent, inode.content.length);
        source.get(source.position(), inode.durableContent, (int) offset, source.remaining());
      }
      if (!inode.equals(files.get(name))) {
        throw new UncheckedIOException(new IOException(name + " was deleted or replaced"));
      }
    }

    @Override
    public void close() {}

    private static void checkAlignment(long offset, ByteBuffer buffer) {
      if (offset % BLOCK_LENGTH != 0 || buffer.remaining() % BLOCK_LENGTH != 0) {
        throw new AssertionError(buffer.remaining() + " bytes at " + offset + " are unaligned");
      }
    }
  }
}
