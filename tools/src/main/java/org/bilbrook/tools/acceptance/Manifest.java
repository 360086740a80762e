package org.bilbrook.tools.acceptance;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.bilbrook.checker.HostDelay;
import org.bilbrook.checker.PromiseChecker;
import org.bilbrook.checker.RunDescription;
import org.bilbrook.checker.recording.RecordingSet;
import org.bilbrook.checker.report.Report;

/**
 * The index of a record directory.
 *
 * @param fileNames the recordings of the load threads
 * @param faultCounts the number of injected faults of each kind
 * @param failures failures of clients and nodes that no fault explains
 */
public record Manifest(
    int version,
    long seed,
    RunDescription run,
    List<String> fileNames,
    Map<String, Integer> faultCounts,
    List<String> failures,
    List<HostDelay> hostDelays) {

  static final int FORMAT_VERSION = 4;

  private static final String FILE_NAME = "manifest.json";
  private static final ObjectMapper MAPPER =
      new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

  /** Reads the manifest of the record in {@code directory}. */
  public static Manifest readManifest(Path directory) throws IOException {
    Path file = directory.resolve(FILE_NAME);
    JsonNode tree = MAPPER.readTree(Files.readString(file));
    int version = tree.path("version").asInt();
    if (version != FORMAT_VERSION) {
      throw new IOException(
          file + " has format version " + version + ", expected " + FORMAT_VERSION);
    }
    return MAPPER.treeToValue(tree, Manifest.class);
  }

  /** Replays the recordings in {@code directory} into the checker; needs no cluster. */
  public Report checkRecord(Path directory) throws IOException, InterruptedException {
    try (var checker = PromiseChecker.createForReplay(run)) {
      checker.addHostDelays(hostDelays);
      RecordingSet.replayRecordings(fileNames.stream().map(directory::resolve).toList(), checker);
      failures.forEach(checker::reportFailure);
      return checker.finish();
    }
  }

  void writeManifest(Path directory) throws IOException {
    MAPPER.writerWithDefaultPrettyPrinter().writeValue(directory.resolve(FILE_NAME).toFile(), this);
  }
}
