package org.bilbrook.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Compares the README's known issues with the expected failures and the journal's open bugs. */
class KnownIssuesDocumentationTest {
  private static final Path REPOSITORY = Path.of("..");
  private static final Pattern ANNOTATION =
      Pattern.compile("@ExpectedFailure\\(\\s*(?:value = )?\"([^\"]+)\"");
  private static final Pattern SECTION = Pattern.compile("(?ms)^## Known issues$(.*?)^## ");
  private static final Pattern ROW =
      Pattern.compile("\\| \\[.+?]\\((journal/[^)#]+)[^|]+\\| [^|]+ \\| ([^|]+) \\|");
  private static final Pattern OPEN_STATUS = Pattern.compile("(?m)^(# Open:|\\*\\*Open\\b)");

  private record Row(String journalFile, String testCell) {}

  private record AnnotatedTest(String testClass, String journalFile) {}

  @Test
  void eachJournalFileHasAtMostOneRow() throws IOException {
    List<String> journalFiles = readRowJournalFiles();
    assertEquals(journalFiles.stream().distinct().toList(), journalFiles);
  }

  @Test
  void eachRowNamesExactlyTheClassesOfItsExpectedFailures() throws IOException {
    List<AnnotatedTest> tests = findExpectedFailures();
    for (Row row : readRows()) {
      List<String> classes =
          tests.stream()
              .filter(test -> test.journalFile().equals(row.journalFile()))
              .map(test -> "`" + test.testClass() + "`")
              .distinct()
              .sorted()
              .toList();
      assertEquals(
          classes.isEmpty() ? "None" : String.join(", ", classes),
          row.testCell(),
          "the test classes in the row of " + row.journalFile());
    }
  }

  @Test
  void eachExpectedFailureHasRow() throws IOException {
    List<AnnotatedTest> tests = findExpectedFailures();
    assertFalse(tests.isEmpty(), "no test source matches " + ANNOTATION);
    List<String> journalFiles = readRowJournalFiles();
    assertEquals(
        List.of(),
        tests.stream().filter(test -> !journalFiles.contains(test.journalFile())).toList(),
        "expected failures without a row in the known issues of README.md");
  }

  @Test
  void eachOpenJournalFileHasRow() throws IOException {
    List<String> journalFiles = readRowJournalFiles();
    try (Stream<Path> files = Files.list(REPOSITORY.resolve("journal/bugs"))) {
      for (Path file : files.toList()) {
        String journalFile = "journal/bugs/" + file.getFileName();
        assertTrue(
            journalFiles.contains(journalFile)
                || !OPEN_STATUS.matcher(readFile(journalFile)).find(),
            journalFile + " is open, but has no row in the known issues of README.md");
      }
    }
  }

  private static List<String> readRowJournalFiles() throws IOException {
    return readRows().stream().map(Row::journalFile).toList();
  }

  private static List<Row> readRows() throws IOException {
    List<Row> rows = new ArrayList<>();
    for (String line : findGroups(SECTION, readFile("README.md")).getFirst().lines().toList()) {
      if (line.startsWith("| ") && !line.startsWith("| What happens")) {
        Matcher matcher = ROW.matcher(line);
        assertTrue(matcher.matches(), "the row does not match " + ROW + ": " + line);
        rows.add(new Row(matcher.group(1), matcher.group(2)));
      }
    }
    return rows;
  }

  private static List<AnnotatedTest> findExpectedFailures() throws IOException {
    List<AnnotatedTest> tests = new ArrayList<>();
    for (Path source : listTestSources()) {
      String testClass = source.getFileName().toString().replace(".java", "");
      for (String journalFile : findGroups(ANNOTATION, Files.readString(source))) {
        tests.add(new AnnotatedTest(testClass, journalFile));
      }
    }
    return tests;
  }

  private static List<Path> listTestSources() throws IOException {
    List<Path> sources = new ArrayList<>();
    for (String module :
        findGroups(Pattern.compile("<module>(.+)</module>"), readFile("pom.xml"))) {
      Path sourceDirectory = REPOSITORY.resolve(module).resolve("src/test/java");
      if (Files.isDirectory(sourceDirectory)) {
        try (Stream<Path> files = Files.walk(sourceDirectory)) {
          files.filter(file -> file.toString().endsWith(".java")).forEach(sources::add);
        }
      }
    }
    return sources;
  }

  private static List<String> findGroups(Pattern pattern, String text) {
    return pattern.matcher(text).results().map(match -> match.group(1)).toList();
  }

  private static String readFile(String relativePath) throws IOException {
    return Files.readString(REPOSITORY.resolve(relativePath));
  }
}
