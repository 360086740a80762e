package org.bilbrook.log.storage;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.bilbrook.log.CorruptLogException;
import org.bilbrook.transport.Disk;
import org.jspecify.annotations.Nullable;

/**
 * The first and last segment that an export directory must hold. The checksums link the segments
 * between them. Replicas may share the directory, so each writes its own manifest.
 *
 * @param lastChecksum the header checksum of the last record in segment {@code lastNumber}
 */
public record ExportManifest(long firstNumber, long lastNumber, int lastChecksum) {
  private static final String SUFFIX = ".manifest";

  /** Adds a segment that is already in {@code disk} to the manifest of {@code replicaName}. */
  public static void addSegment(Disk disk, String replicaName, long number, int lastChecksum) {
    String name = replicaName + SUFFIX;
    ExportManifest previous = loadManifest(disk, name);
    if (previous == null) {
      // Also covers the segments that a version without manifests has exported.
      previous = new ExportManifest(LogFiles.findRunStart(disk, number), number, lastChecksum);
    }
    disk.replaceFile(
        name,
        LogFiles.finishContent(
            LogFiles.allocateContent(2 * Long.BYTES + Integer.BYTES)
                .putLong(Math.min(number, previous.firstNumber))
                .putLong(Math.max(number, previous.lastNumber))
                .putInt(number < previous.lastNumber ? previous.lastChecksum : lastChecksum)));
  }

  /**
   * Returns the manifests of all replicas.
   *
   * @throws CorruptLogException if one is damaged
   */
  static List<ExportManifest> loadManifests(Disk disk) {
    var manifests = new ArrayList<ExportManifest>();
    disk.visitNames(
        name -> {
          if (name.endsWith(SUFFIX) && !name.startsWith(".")) {
            ExportManifest manifest = loadManifest(disk, name);
            if (manifest == null) {
              throw createError(name + " in " + disk + " is damaged");
            }
            manifests.add(manifest);
          }
        });
    return manifests;
  }

  /**
   * Checks the export in {@code disk}, whose segments {@code actual} describes.
   *
   * @throws CorruptLogException if it lacks a record that this manifest covers
   */
  void checkCoveredBy(ExportManifest actual, Disk disk) {
    if (actual.firstNumber > firstNumber) {
      throw createMissingError(disk, firstNumber, Math.min(lastNumber, actual.firstNumber - 1));
    }
    if (actual.lastNumber < lastNumber) {
      throw createMissingError(disk, Math.max(firstNumber, actual.lastNumber + 1), lastNumber);
    }
    if (actual.lastNumber == lastNumber && actual.lastChecksum != lastChecksum) {
      throw createError(
          LogFiles.getSegmentName(lastNumber) + " in " + disk + " is truncated or was replaced");
    }
  }

  private static @Nullable ExportManifest loadManifest(Disk disk, String name) {
    ByteBuffer body = LogFiles.loadBody(disk, name);
    return body == null ? null : new ExportManifest(body.getLong(), body.getLong(), body.getInt());
  }

  private static CorruptLogException createMissingError(
      Disk disk, long firstNumber, long lastNumber) {
    return createError(
        "%s lacks the exported files %s to %s"
            .formatted(
                disk, LogFiles.getSegmentName(firstNumber), LogFiles.getSegmentName(lastNumber)));
  }

  private static CorruptLogException createError(String problem) {
    return new CorruptLogException(
        problem + ". To read what remains, delete the *" + SUFFIX + " files there");
  }
}
