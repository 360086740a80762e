package org.bilbrook.cli;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Extracts the programs of docs/clients. */
final class DocumentedExample {
  private DocumentedExample() {}

  /** Writes the first Java block of {@code pageName} to {@code sourceFile}, and returns that. */
  static Path writeSource(String pageName, Path sourceFile) throws IOException {
    Matcher example =
        Pattern.compile("```java\n([^`]*)")
            .matcher(Files.readString(Path.of("../docs/clients", pageName)));
    assertTrue(example.find(), pageName + " has no Java block");
    return Files.writeString(sourceFile, example.group(1));
  }
}
