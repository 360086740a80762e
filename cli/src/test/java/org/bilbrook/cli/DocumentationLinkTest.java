package org.bilbrook.cli;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class DocumentationLinkTest {
  /** The repository, or the unpacked release archive in {@code bin/test-part archive}. */
  private static final Path ROOT = Path.of(System.getProperty("documentation.root", ".."));

  private static final Pattern RELATIVE_LINK = Pattern.compile("]\\(([^):#]*)(?:#([^)]+))?\\)");

  static List<Path> listPages() throws IOException {
    try (Stream<Path> rootFiles = Files.list(ROOT);
        Stream<Path> manualFiles = Files.walk(ROOT.resolve("docs"));
        Stream<Path> journalFiles = Files.walk(ROOT.resolve("journal"))) {
      return Stream.concat(rootFiles, Stream.concat(manualFiles, journalFiles))
          .filter(file -> file.toString().endsWith(".md"))
          .sorted()
          .toList();
    }
  }

  @ParameterizedTest
  @MethodSource("listPages")
  void linksToExistingFilesAndHeadings(Path page) throws IOException {
    Matcher link = RELATIVE_LINK.matcher(Files.readString(page));
    while (link.find()) {
      Path target = link.group(1).isEmpty() ? page : page.resolveSibling(link.group(1));
      assertTrue(Files.exists(target), page + " links to the missing file " + target);
      String anchor = link.group(2);
      if (anchor != null) {
        assertTrue(
            readAnchors(target).contains(anchor),
            page + " links to the missing heading " + anchor + " of " + target);
      }
    }
  }

  private static List<String> readAnchors(Path page) throws IOException {
    return Files.readAllLines(page).stream()
        .filter(line -> line.startsWith("#"))
        .map(line -> line.replaceAll("[^\\w -]", "").strip())
        .map(heading -> heading.toLowerCase(Locale.ROOT).replace(' ', '-'))
        .toList();
  }
}
