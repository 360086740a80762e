package org.bilbrook.server;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class FormatDocumentationTest {
  static List<Path> listSchemas() throws IOException {
    try (Stream<Path> files = Files.list(Path.of("../protocol/src/main/resources/sbe"))) {
      return files.filter(file -> !file.endsWith("common-types.xml")).sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("listSchemas")
  void listsVersionOfSchema(Path schema) throws IOException {
    assertEquals(
        findGroup(" id=\"\\d+\" version=\"(\\d+)\"", schema),
        findGroup(
            "\\| (\\d+) \\| `" + schema.getFileName() + "`",
            Path.of("../docs/reference/formats.md")));
  }

  private static String findGroup(String regex, Path file) throws IOException {
    Matcher matcher = Pattern.compile(regex).matcher(Files.readString(file));
    assertTrue(matcher.find(), file + " has no match for " + regex);
    return matcher.group(1);
  }
}
