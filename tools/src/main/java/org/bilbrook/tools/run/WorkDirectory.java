package org.bilbrook.tools.run;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.agrona.IoUtil;
import org.jspecify.annotations.Nullable;

/** The directory of one run: temporary and deleted on close, or given by the user and kept. */
public final class WorkDirectory implements AutoCloseable {
  private final Path path;
  private final boolean isTemporary;

  /** {@code keptDirectory} must be absent or empty; null selects a temporary directory. */
  public WorkDirectory(@Nullable Path keptDirectory) throws IOException {
    isTemporary = keptDirectory == null;
    if (keptDirectory == null) {
      path = Files.createTempDirectory("bilbrook-bench-");
      return;
    }
    path = Files.createDirectories(keptDirectory).toAbsolutePath();
    try (Stream<Path> entries = Files.list(path)) {
      if (entries.findAny().isPresent()) {
        throw new IOException(keptDirectory + ": the directory to keep must be empty");
      }
    }
  }

  public Path getPath() {
    return path;
  }

  @Override
  public void close() {
    if (isTemporary) {
      IoUtil.delete(path.toFile(), false);
    }
  }
}
