package org.bilbrook.transport;

import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One flat directory. Thread-safe; every method may block, and throws {@link
 * java.io.UncheckedIOException} on failure. Every modification is durable when its method returns.
 */
public interface Disk {
  /** Alignment of buffer addresses that suffices for every implementation. */
  int BUFFER_ALIGNMENT = 4096;

  /** An open file. Offsets, lengths and buffer addresses are multiples of the block length. */
  interface File extends AutoCloseable {
    /** Fills the remainder of {@code target}, with zeros beyond the end of the file. */
    void read(long offset, ByteBuffer target);

    /**
     * Writes the remainder of {@code source}. A crash may leave any subset of its sectors. Fails if
     * the file has lost its name, since the data could not be found again.
     */
    void write(long offset, ByteBuffer source);

    @Override
    void close();
  }

  int getBlockLength();

  /** Returns null if the file does not exist. */
  @Nullable File openForReading(String name);

  /** Creates the file if it does not exist, and keeps its content otherwise. */
  File openForWriting(String name);

  /** Creates the file if it does not exist, reserves space for {@code length} bytes, and syncs. */
  void allocateFile(String name, int length);

  /** Overwrites whole blocks of an existing file with zeros, which alone need not be durable. */
  void writeZeros(String name, int offset, int length);

  /** Returns the whole content, or null if the file does not exist. */
  byte @Nullable [] readAll(String name);

  /** Replaces the whole content atomically, with the concatenation of {@code parts}. */
  void replaceFile(String name, byte[]... parts);

  /** Renames atomically, replacing {@code target}. */
  void renameFile(String source, String target);

  /** Renames atomically unless {@code target} exists, and returns whether it did. */
  boolean renameIfAbsent(String source, String target);

  /**
   * Makes the content and the name of the file durable, if it exists. A file that another program
   * has written is readable before that.
   */
  void syncFile(String name);

  /** Like {@link #syncFile}, for every file. */
  void syncAllFiles();

  /** Deletes the file if it exists. */
  void deleteFile(String name);

  boolean hasFile(String name);

  /** Returns the length of the file in bytes, or -1 if it does not exist. */
  long getFileLength(String name);

  /** Returns whether the existing file has a second name, such as a hard link in a backup. */
  boolean hasOtherLinks(String name);

  /** Returns whether a reader may hold a lock on the existing file. */
  default boolean isLocked(String name) {
    return false;
  }

  /** Passes each file's name to {@code visitor}, in memory that does not depend on their count. */
  void visitNames(Consumer<String> visitor);

  /** Returns the time of the last write, in epoch milliseconds. */
  long getModifiedTimeMs(String name);

  long getFreeBytes();
}
