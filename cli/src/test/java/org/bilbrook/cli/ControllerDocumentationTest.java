package org.bilbrook.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ControllerDocumentationTest {
  private static final Path PAGE = Path.of("../docs/reference/controllers.md");
  private static final Pattern TIMEOUT_CONSTANT =
      Pattern.compile("static final (int|long|Duration) \\w*TIMEOUT");
  private static final Pattern CLASS_NAME = Pattern.compile("`([A-Z][a-z]\\w*)`(\\*\\*| \\|)");

  private final Map<String, String> sourcesByClassName = new TreeMap<>();

  @BeforeEach
  void readSources() throws IOException {
    for (String module : List.of("cli", "client", "core", "local", "log", "server", "transport")) {
      try (Stream<Path> files = Files.walk(Path.of("..", module, "src/main/java"))) {
        for (Path file : files.filter(Files::isRegularFile).toList()) {
          String className = file.getFileName().toString().replace(".java", "");
          sourcesByClassName.merge(className, Files.readString(file), String::concat);
        }
      }
    }
  }

  @Test
  void listsEveryClassWithTimeoutConstant() throws IOException {
    String page = Files.readString(PAGE);
    List<String> missingNames =
        sourcesByClassName.entrySet().stream()
            .filter(entry -> TIMEOUT_CONSTANT.matcher(entry.getValue()).find())
            .map(Map.Entry::getKey)
            .filter(name -> !page.contains("`" + name + "`"))
            .toList();
    assertEquals(List.of(), missingNames, "add these classes to " + PAGE);
  }

  @Test
  void listsOnlyExistingClasses() throws IOException {
    List<String> unknownNames =
        CLASS_NAME
            .matcher(Files.readString(PAGE))
            .results()
            .map(match -> match.group(1))
            .filter(name -> !sourcesByClassName.containsKey(name))
            .toList();
    assertEquals(List.of(), unknownNames, "remove these classes from " + PAGE);
  }
}
