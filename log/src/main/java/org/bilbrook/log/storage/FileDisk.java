package org.bilbrook.log.storage;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.agrona.BufferUtil;
import org.bilbrook.transport.Disk;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A directory of the file system. Segments use direct I/O where the file system supports it, so
 * that terabytes a day do not pass through the page cache; see journal/segment-writes.md.
 */
public final class FileDisk implements Disk {
  /** The JDK copies each write from the heap to a direct buffer, which the thread then keeps. */
  private static final int MAX_HEAP_WRITE_LENGTH = 64 << 10;

  private static final Logger LOGGER = LoggerFactory.getLogger(FileDisk.class);

  private static final int BLOCK_LENGTH = 4096;
  private static final int SECTOR_LENGTH = 512;
  private static final @Nullable OpenOption DIRECT = findDirectOption();
  private static final int MAX_SYNCED_LINK_COUNT = 8;
  private static final ByteBuffer ZEROS = BufferUtil.allocateDirectAligned(256 << 10, BLOCK_LENGTH);

  /**
   * The last targets of {@link #renameIfAbsent}. Their names are durable, so the writer starts a
   * prepared segment without waiting for a sync of the directory.
   */
  private final Queue<String> syncedLinkNames = new ConcurrentLinkedQueue<>();

  private final Path directory;
  private final FileStore fileStore;
  private final boolean isDirectIoAligned;

  /** Opens an existing directory. */
  public FileDisk(Path directory) {
    this.directory = directory;
    try {
      fileStore = Files.getFileStore(directory);
      isDirectIoAligned = BLOCK_LENGTH % fileStore.getBlockSize() == 0;
    } catch (IOException e) {
      throw new UncheckedIOException("cannot open directory " + directory + ": " + e, e);
    }
  }

  /** Opens a directory, after creating it if it does not exist, and makes its name durable. */
  public static FileDisk createDirectory(Path directory) {
    Path absolute = directory.toAbsolutePath();
    Path parent = absolute.getParent();
    if (parent != null && !Files.isDirectory(absolute)) {
      FileDisk parentDisk = createDirectory(parent);
      parentDisk.modify(
          "create", absolute.getFileName().toString(), path -> Files.createDirectories(path));
    } else if (parent != null) {
      try {
        syncDirectory(parent); // Its creator, such as an installation script, may not have.
      } catch (IOException e) {
        LOGGER.debug(
            "Cannot sync {}, which may be unreadable or read-only: {}", parent, e.toString());
      }
    }
    return new FileDisk(absolute);
  }

  /** Makes the names in {@code directory} durable. */
  public static void syncDirectory(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory, READ)) {
      channel.force(true);
    }
  }

  /** Returns whether the file system is in memory, so that a sync does nothing. */
  public boolean isInMemory() {
    return List.of("tmpfs", "ramfs", "devtmpfs").contains(fileStore.type());
  }

  @Override
  public int getBlockLength() {
    return BLOCK_LENGTH;
  }

  @Override
  public @Nullable File openForReading(String name) {
    return callIfPresent("open", name, path -> new ChannelFile(name, path, READ));
  }

  /**
   * Like {@link #openForReading}, and {@link #isLocked} holds until this process closes any of its
   * descriptors of the file. Also returns null if another process has an exclusive lock.
   */
  @Nullable File openWithSharedLock(String name) {
    ChannelFile file = callIfPresent("open", name, path -> new ChannelFile(name, path, READ));
    if (file != null && !tryLockChannel(file.channel, true)) {
      file.close();
      return null;
    }
    return file;
  }

  @Override
  public File openForWriting(String name) {
    // The name is synced even if it exists, because its creator may not have synced it yet.
    if (!syncedLinkNames.remove(name)) {
      modify("create", name, path -> FileChannel.open(path, CREATE, WRITE).close());
    }
    return call("open", name, path -> new ChannelFile(name, path, WRITE, DSYNC));
  }

  @Override
  public void allocateFile(String name, int length) {
    modify("allocate", name, path -> FileAllocator.allocateFile(path, length));
  }

  @Override
  public void writeZeros(String name, int offset, int length) {
    try (File file = call("open", name, path -> new ChannelFile(name, path, WRITE))) {
      for (int done = 0; done < length; done += ZEROS.capacity()) {
        file.write(offset + done, ZEROS.slice(0, Math.min(ZEROS.capacity(), length - done)));
      }
    }
  }

  @Override
  public byte @Nullable [] readAll(String name) {
    return callIfPresent("read", name, Files::readAllBytes);
  }

  @Override
  public void replaceFile(String name, byte[]... parts) {
    String temporaryName = name + LogFiles.TEMPORARY_SUFFIX;
    try {
      call("write", temporaryName, path -> writeAndForce(path, parts));
    } catch (UncheckedIOException e) {
      if (parts.length != 1 || !canOverwriteAtomically(name, parts[0].length)) {
        throw e;
      }
      // A full disk must not stop the election and the retention that can free it.
      call("write", name, path -> Files.write(path, parts[0], WRITE, DSYNC));
      modify("sync", name, _ -> {}); // The last process may not have synced its rename.
      return;
    }
    renameFile(temporaryName, name);
  }

  /** A disk writes one sector whole or not at all, and an overwrite needs no free block. */
  private boolean canOverwriteAtomically(String name, int length) {
    return length <= SECTOR_LENGTH
        && hasFile(name)
        && call("inspect", name, Files::size) == length
        && !hasOtherLinks(name);
  }

  /** With DSYNC instead, each write would wait for the disk. */
  private static Path writeAndForce(Path path, byte[]... parts) throws IOException {
    try (FileChannel channel = FileChannel.open(path, CREATE, TRUNCATE_EXISTING, WRITE)) {
      for (byte[] part : parts) {
        for (int offset = 0; offset < part.length; ) {
          int length = Math.min(part.length - offset, MAX_HEAP_WRITE_LENGTH);
          offset += channel.write(ByteBuffer.wrap(part, offset, length));
        }
      }
      channel.force(false);
    }
    return path;
  }

  @Override
  public void renameFile(String source, String target) {
    syncedLinkNames.removeAll(List.of(source, target));
    modify(
        "rename",
        source,
        path -> Files.move(path, directory.resolve(target), StandardCopyOption.ATOMIC_MOVE));
  }

  @Override
  public boolean renameIfAbsent(String source, String target) {
    // rename(2) always replaces its target, whereas link(2) fails atomically.
    try {
      Files.createLink(directory.resolve(target), directory.resolve(source));
    } catch (FileAlreadyExistsException e) {
      return false;
    } catch (IOException e) {
      throw createFailure("link", source, e);
    }
    deleteFile(source);
    syncedLinkNames.add(target);
    if (syncedLinkNames.size() > MAX_SYNCED_LINK_COUNT) {
      syncedLinkNames.poll();
    }
    return true;
  }

  @Override
  public void syncFile(String name) {
    if (hasFile(name)) {
      modify("sync", name, FileSyncer::syncContent);
    }
  }

  @Override
  public void syncAllFiles() {
    modify("sync", "", FileSyncer::syncAllContents);
  }

  @Override
  public void deleteFile(String name) {
    syncedLinkNames.remove(name);
    modify("delete", name, Files::deleteIfExists);
  }

  @Override
  public boolean hasFile(String name) {
    // Files.exists is also false after an I/O error.
    return callIfPresent(
            "inspect", name, path -> Files.readAttributes(path, BasicFileAttributes.class))
        != null;
  }

  @Override
  public long getFileLength(String name) {
    return Objects.requireNonNullElse(callIfPresent("inspect", name, Files::size), -1L);
  }

  @Override
  public boolean hasOtherLinks(String name) {
    return call("inspect", name, path -> (int) Files.getAttribute(path, "unix:nlink") > 1);
  }

  @Override
  public boolean isLocked(String name) {
    try (FileChannel channel = FileChannel.open(directory.resolve(name), WRITE)) {
      return !tryLockChannel(channel, false);
    } catch (IOException e) {
      return true;
    }
  }

  private static boolean tryLockChannel(FileChannel channel, boolean isShared) {
    try {
      return channel.tryLock(0, Long.MAX_VALUE, isShared) != null;
    } catch (IOException | OverlappingFileLockException e) {
      return false;
    }
  }

  @Override
  public void visitNames(Consumer<String> visitor) {
    call(
        "list",
        "",
        path -> {
          try (Stream<Path> paths = Files.list(path)) {
            paths.forEach(file -> visitor.accept(file.getFileName().toString()));
          }
          return path;
        });
  }

  @Override
  public long getModifiedTimeMs(String name) {
    return call("inspect", name, path -> Files.getLastModifiedTime(path).toMillis());
  }

  @Override
  public long getFreeBytes() {
    return call("inspect", "", path -> fileStore.getUsableSpace());
  }

  @Override
  public String toString() {
    return directory.toString();
  }

  /** By name, because the compiler's warning about this JDK-specific class cannot be suppressed. */
  private static @Nullable OpenOption findDirectOption() {
    try {
      return (OpenOption)
          Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
    } catch (ReflectiveOperationException e) {
      return null;
    }
  }

  private FileChannel openChannel(Path path, OpenOption... options) throws IOException {
    if (isDirectIoAligned && DIRECT != null) {
      var directOptions = new HashSet<OpenOption>(List.of(options));
      directOptions.add(DIRECT);
      try {
        return FileChannel.open(path, directOptions);
      } catch (IOException | UnsupportedOperationException e) {
        // Some file systems refuse O_DIRECT. Any other cause recurs in the buffered attempt.
      }
    }
    return FileChannel.open(path, options);
  }

  private static @Nullable Object readFileKey(Path path) throws IOException {
    return Files.readAttributes(path, BasicFileAttributes.class).fileKey();
  }

  private void modify(String verb, String name, PathAction action) {
    try {
      action.run(directory.resolve(name));
      syncDirectory(directory);
    } catch (IOException e) {
      throw createFailure(verb, name, e);
    }
  }

  private <T> T call(String verb, String name, PathFunction<T> function) {
    try {
      return function.apply(directory.resolve(name));
    } catch (IOException e) {
      throw createFailure(verb, name, e);
    }
  }

  private <T> @Nullable T callIfPresent(String verb, String name, PathFunction<T> function) {
    try {
      return function.apply(directory.resolve(name));
    } catch (NoSuchFileException e) {
      return null;
    } catch (IOException e) {
      throw createFailure(verb, name, e);
    }
  }

  private UncheckedIOException createFailure(String verb, String name, IOException cause) {
    return new UncheckedIOException(
        "cannot " + verb + " " + directory.resolve(name) + ": " + cause, cause);
  }

  private interface PathAction {
    void run(Path path) throws IOException;
  }

  private interface PathFunction<T> {
    T apply(Path path) throws IOException;
  }

  private final class ChannelFile implements File {
    private final String name;
    private final Path path;
    private final @Nullable Object fileKey;
    private final FileChannel channel;

    ChannelFile(String name, Path path, OpenOption... options) throws IOException {
      this.name = name;
      this.path = path;
      fileKey = readFileKey(path);
      channel = openChannel(path, options);
    }

    @Override
    public void read(long offset, ByteBuffer target) {
      try {
        long nextOffset = offset;
        // A partial block occurs only at the end of the file.
        while (target.hasRemaining() && nextOffset % BLOCK_LENGTH == 0) {
          int length = channel.read(target, nextOffset);
          if (length <= 0) {
            break;
          }
          nextOffset += length;
        }
      } catch (IOException e) {
        throw createFailure("read", name, e);
      }
      while (target.remaining() >= Long.BYTES) {
        target.putLong(0);
      }
      while (target.hasRemaining()) {
        target.put((byte) 0);
      }
    }

    @Override
    public void write(long offset, ByteBuffer source) {
      try {
        for (long nextOffset = offset; source.hasRemaining(); ) {
          nextOffset += channel.write(source, nextOffset);
        }
        if (!Objects.equals(fileKey, readFileKey(path))) {
          throw new IOException("the file was replaced while it was open");
        }
      } catch (IOException e) {
        throw createFailure("write", name, e);
      }
    }

    @Override
    public void close() {
      try {
        channel.close();
      } catch (IOException e) {
        throw createFailure("close", name, e);
      }
    }
  }
}
