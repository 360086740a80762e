package org.bilbrook.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.bilbrook.protocol.ResultBody;
import org.bilbrook.transport.ExpectedFailure;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ResultReaderTest {
  private static final String PART_OF_A = "{'payload': '', 'topic': 'A', 'snapshot': true";
  private static final String PART_OF_B = "{'payload': '', 'topic': 'B', 'snapshot': true";

  @Test
  void endsSnapshotWithLastConsecutiveLineUnlessStated() throws IOException {
    ResultReader reader =
        createReader(
            PART_OF_A + "}",
            PART_OF_A + "}",
            PART_OF_B + ", 'snapshot_end': false}",
            PART_OF_A + ", 'snapshot_end': true}",
            PART_OF_A + "}",
            PART_OF_B + "}",
            "{'payload': ''}");

    List<String> parts = describeParts(reader);

    assertEquals(List.of("first", "last", "first", "firstlast", "firstlast", "last", ""), parts);
  }

  @ParameterizedTest
  @ValueSource(strings = {"}\n", ", 'snapshot_end': false}"})
  void leavesSnapshotIncompleteAtEndOfInput(String lineEnd) throws IOException {
    ResultReader reader = createReader(PART_OF_A + lineEnd);

    assertEquals("first", describePart(reader.readResult()));
    String message = assertThrows(IllegalArgumentException.class, reader::readResult).getMessage();
    assertTrue(message.contains("the snapshot of A is incomplete"), message);
  }

  /** Each reader is one run of {@code submit}. A refusal of the second input is correct too. */
  @Test
  @ExpectedFailure("journal/bugs/rest-of-snapshot-passes-for-whole.md")
  void doesNotMarkRestOfInterruptedSnapshotAsWhole() throws IOException {
    ResultReader interrupted = createReader(PART_OF_A + "}");
    assertThrows(IllegalArgumentException.class, () -> describeParts(interrupted));
    ResultReader continued = createReader(PART_OF_A + "}", PART_OF_A + ", 'snapshot_end': true}");

    List<String> parts;
    try {
      parts = describeParts(continued);
    } catch (IllegalArgumentException _) {
      parts = List.of();
    }

    assertNotEquals(List.of("first", "last"), parts);
  }

  @Test
  void leavesSnapshotIncompleteBeforeMalformedLine() throws IOException {
    ResultReader reader = createReader(PART_OF_A + "}", PART_OF_A);

    assertEquals("first", describePart(reader.readResult()));
    String message = assertThrows(IllegalArgumentException.class, reader::readResult).getMessage();
    assertTrue(message.startsWith("line 2") && message.endsWith("from its first part"), message);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "'snapshot': true | a snapshot needs a topic",
        "'snapshot': true, 'topic': 'A', 'recipient': 'acme' | has no recipient",
        "'snapshot': 1 | is true or false",
        "'snapshot_end': true | needs",
        "'topic': '' | a topic must be 1 to 64 bytes",
        "'topic': 'A,B' | without commas",
        "'recipient': null | is a string",
        "'recipient': 'a', 'recipient': 'b' | no field twice",
        "'recipent': 'acme' | recipent"
      })
  void rejectsInvalidLabel(String fields, String expectedMessage) throws IOException {
    ResultReader reader = createReader("{'payload': 'a', " + fields + "}");

    String message = assertThrows(IllegalArgumentException.class, reader::readResult).getMessage();

    assertTrue(message.startsWith("line 1: ") && message.contains(expectedMessage), message);
  }

  @Test
  void rejectsLabelOnOrder() throws IOException {
    OrderReader reader = createOrderReader("{'payload': 'a', 'recipient': 'acme'}");

    assertEquals(
        "line 1: \"recipient\" labels a result, and needs --publisher",
        assertThrows(IllegalArgumentException.class, () -> reader.readLine(false)).getMessage());
  }

  private static List<String> describeParts(ResultReader reader) throws IOException {
    List<String> parts = new ArrayList<>();
    for (var result = reader.readResult(); result != null; result = reader.readResult()) {
      parts.add(describePart(result));
    }
    return parts;
  }

  private static String describePart(OrderReader.Line result) {
    int flags = result.label().getFlags();
    return ((flags & ResultBody.FIRST_PART_FLAG) == 0 ? "" : "first")
        + ((flags & ResultBody.LAST_PART_FLAG) == 0 ? "" : "last");
  }

  private static ResultReader createReader(String... lines) throws IOException {
    return new ResultReader(createOrderReader(String.join("\n", lines)));
  }

  private static OrderReader createOrderReader(String text) throws IOException {
    return new OrderReader(new ByteArrayInputStream(text.replace('\'', '"').getBytes(UTF_8)));
  }
}
