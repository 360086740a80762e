package org.bilbrook.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import javax.tools.ToolProvider;

/**
 * Compiles the sources of a node with the changes that docs/reference/formats.md permits to the
 * next release. It supports format level 3, at which the stored topology has a new version. At any
 * level, every message between nodes and to participants has a longer block, and a status has a
 * further key.
 */
final class NextRelease {
  private static final List<String> SOURCE_DIRECTORIES =
      List.of(
          "protocol/target/generated-sources/sbe",
          "protocol/src/main/java",
          "log/src/main/java",
          "server/src/main/java");

  /** A run header has no message header, so its length is part of a version. */
  private static final Pattern ENCODER_PATH =
      Pattern.compile(".*/sbe/(admin|feed|log|sequencer|time)/(?!RunHeader)\\w+Encoder\\.java");

  private static final String BLOCK_LENGTH = "public static final int BLOCK_LENGTH = ";

  private final Map<String, String> sourcesByPath = new HashMap<>();

  private NextRelease() {}

  /** Returns the directory of the classes, below the empty {@code directory}. */
  static Path compileClasses(Path directory) throws IOException {
    var release = new NextRelease();
    for (String name : SOURCE_DIRECTORIES) {
      try (var files = Files.walk(Path.of("..", name))) {
        for (Path file : files.filter(it -> it.toString().endsWith(".java")).toList()) {
          release.sourcesByPath.put(file.toString().substring(3), Files.readString(file));
        }
      }
    }
    release.editSources();
    Path classes = directory.resolve("classes");
    List<String> arguments =
        new ArrayList<>(List.of("-proc:none", "-nowarn", "-d", classes.toString()));
    arguments.addAll(List.of("-cp", System.getProperty("java.class.path")));
    for (var entry : release.sourcesByPath.entrySet()) {
      Path file = directory.resolve(entry.getKey());
      Files.createDirectories(file.getParent());
      arguments.add(Files.writeString(file, entry.getValue()).toString());
    }
    assertEquals(
        0,
        ToolProvider.getSystemJavaCompiler()
            .run(null, null, null, arguments.toArray(String[]::new)));
    return classes;
  }

  private void editSources() {
    replaceText("protocol/FormatLevels", "new FormatLevels(1, 2)", "new FormatLevels(1, 3)");
    replaceText(
        "protocol/MessageSchema",
        "RegistryDocumentDecoder.SCHEMA_VERSION",
        "RegistryDocumentDecoder.SCHEMA_VERSION + 1");
    replaceText(
        "topology/TopologyCodec",
        "return Arrays.copyOf(",
        "new MessageHeaderEncoder().wrap(buffer, 0)"
            + ".version(TopologyDocumentEncoder.SCHEMA_VERSION + topology.formatLevel() - 2);"
            + " return Arrays.copyOf(");
    replaceText(
        "log/LogStatus",
        "public enum Role {",
        "public int getNewKey() { return 1; } public enum Role {");
    // Fails if the generator has renamed the constant.
    replaceText("sbe/log/HelloEncoder", BLOCK_LENGTH, BLOCK_LENGTH);
    sourcesByPath.replaceAll(
        (path, source) ->
            ENCODER_PATH.matcher(path).matches()
                ? source.replace(BLOCK_LENGTH, BLOCK_LENGTH + "8 + ")
                : source);
  }

  /** Fails unless the source of {@code className} contains {@code original}. */
  private void replaceText(String className, String original, String replacement) {
    for (var entry : sourcesByPath.entrySet()) {
      if (entry.getKey().endsWith("/" + className + ".java")) {
        assertTrue(entry.getValue().contains(original), className + " lacks " + original);
        entry.setValue(entry.getValue().replace(original, replacement));
        return;
      }
    }
    throw new AssertionError("no source file of " + className);
  }
}
