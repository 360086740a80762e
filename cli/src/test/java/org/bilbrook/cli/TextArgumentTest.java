package org.bilbrook.cli;

import static org.bilbrook.cli.CommandResult.runCommand;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A text argument is read as it was typed, or refused. */
class TextArgumentTest {
  @Test
  void refusesArgumentThatLocaleCannotDecode() {
    assertRefused("LC_ALL", "tail", "--credentials", "file", "--topics", "Z\uFFFD\uFFFDrich");
    assertRefused("LC_ALL", "firm", "zone", "acme", "Z\uFFFD\uFFFDrich");
  }

  @ParameterizedTest
  @ValueSource(strings = {"A, B", "A ,B", " ", "A,\u00A0B"})
  void refusesSpaceAroundTopic(String topics) {
    assertRefused("has a space", "tail", "--credentials", "file", "--topics", topics);
  }

  @Test
  void splitsTopicsAtEveryComma() {
    assertEquals(
        List.of("5\"", "a b", "7\"", "C"), TailCommand.splitTopics(List.of("5\",a b,7\",", "C")));
  }

  @Test
  void removesByteOrderMarkBeforeTopic() {
    assertEquals(List.of("A", "B"), TailCommand.splitTopics(List.of("\uFEFFA,B")));
  }

  @Test
  void readsNoFileForArgumentThatStartsWithAtSign(@TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("prices"), "4200");

    assertRefused("@" + file, "status", "@" + file);
  }

  @Test
  void refusesDirectoryThatIsNamedTwice() {
    assertRefused("is named twice", "deliveries", "--summary", "src", "./src/");
  }

  private static void assertRefused(String expectedMessage, Object... arguments) {
    CommandResult result = runCommand(arguments);
    assertEquals(2, result.exitStatus());
    assertTrue(result.output().contains(expectedMessage), result.output());
  }
}
