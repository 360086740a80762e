package org.bilbrook.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Compares docs/known-issues.md with the README and with the tests that are expected failures. */
class KnownIssuesDocumentationTest {
  private static final Path REPOSITORY = Path.of("..");
  private static final Pattern ANNOTATION = Pattern.compile("@ExpectedFailure\\(\\s*\"([^\"]+)\"");
  private static final Pattern JOURNAL_LINK = Pattern.compile("\\(\\.\\./(journal/[^)#]+)");
  private static final Pattern TEST_CLASS = Pattern.compile("`(\\w+Test)`");
  private static final String SECTION_WITHOUT_TESTS = "Not reproduced in a deterministic test";
  private static final Set<String> README_SECTIONS = Set.of("Lost data", "Wrong order or answer");

  private record Row(String section, List<String> journalFiles, Set<String> testClasses) {}

  private record AnnotatedTest(String testClass, String journalFile) {}

  @Test
  void readmeStatesRowCount() throws IOException {
    assertEquals(
        List.of(Integer.toString(readRows().size())),
        findGroups(Pattern.compile("(\\d+) open bugs?"), readFile("README.md")),
        "the count of open bugs in README.md differs from the rows of docs/known-issues.md");
  }

  @Test
  void readmeListsExactlyTheBugsThatLoseDataOrAnswerWrongly() throws IOException {
    assertEquals(
        readRows().stream()
            .filter(row -> README_SECTIONS.contains(row.section()))
            .map(row -> row.journalFiles().getFirst())
            .toList(),
        findGroups(Pattern.compile("(?m)^- \\[[^]]+]\\((journal/[^)#]+)"), readFile("README.md")));
  }

  @Test
  void eachRowNamesExactlyTheClassesOfItsExpectedFailures() throws IOException {
    List<AnnotatedTest> tests = findExpectedFailures();
    for (Row row : readRows()) {
      Set<String> annotatedClasses = new TreeSet<>();
      tests.stream()
          .filter(test -> row.journalFiles().contains(test.journalFile()))
          .forEach(test -> annotatedClasses.add(test.testClass()));
      assertEquals(annotatedClasses, row.testClasses(), "the test classes of " + row);
      assertEquals(
          row.section().equals(SECTION_WITHOUT_TESTS),
          annotatedClasses.isEmpty(),
          "exactly the rows under \"" + SECTION_WITHOUT_TESTS + "\" may lack a test: " + row);
    }
  }

  @Test
  void eachExpectedFailureIsKnownIssueOrLimit() throws IOException {
    List<AnnotatedTest> tests = findExpectedFailures();
    assertFalse(tests.isEmpty(), "no test source matches " + ANNOTATION);
    String pages = readFile("docs/known-issues.md") + readFile("docs/concepts/limits.md");
    for (AnnotatedTest test : tests) {
      assertTrue(
          pages.contains(test.journalFile()),
          "neither docs/known-issues.md nor docs/concepts/limits.md links to the entry of " + test);
    }
  }

  private static List<Row> readRows() throws IOException {
    List<Row> rows = new ArrayList<>();
    String section = "";
    for (String line : readFile("docs/known-issues.md").lines().toList()) {
      if (line.startsWith("## ")) {
        section = line.substring("## ".length());
      } else if (line.startsWith("| ") && !line.startsWith("| What happens")) {
        rows.add(
            new Row(
                section, findGroups(JOURNAL_LINK, line), Set.copyOf(findGroups(TEST_CLASS, line))));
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
