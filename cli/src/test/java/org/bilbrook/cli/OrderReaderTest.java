package org.bilbrook.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.bilbrook.transport.ParserFuzzer.fuzzParser;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OrderReaderTest {
  private static final String FIRST_LINE = "{\"payload\": \"a\"}\n";

  @Test
  void readsByteOrderMarkCrlfAndUtf16() throws IOException {
    String text = "\uFEFF{\"payload\": \"5 €\"}\r\n\r\n{\r\n \"payload_base64\": \"YWI=\"\r\n}";

    assertEquals(List.of("5 €", "ab"), readPayloads(text, UTF_8));
    assertEquals(List.of("5 €", "ab"), readPayloads(text, UTF_16LE));
    assertEquals(List.of(), readPayloads("", UTF_8));
  }

  @Test
  void rejectsTextThatWouldBeAltered() {
    assertRejected("line 2: invalid JSON: Invalid UTF-8", "{\"payload\": \"Köln\"}");
    assertRejected("line 2: \"payload\" has an unpaired", "{\"payload\": \"\\ud800\"}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-16LE", "UTF-16BE"})
  void rejectsUnpairedSurrogateInUtf16(Charset charset) throws IOException {
    ByteOrder order = charset.equals(UTF_16LE) ? ByteOrder.LITTLE_ENDIAN : ByteOrder.BIG_ENDIAN;
    for (String byteOrderMark : List.of("", "\uFEFF")) {
      for (String line : List.of("{\"payload\": \"\uD80010\"}\n", "{\"payload\": \"\uDC00\"}\n")) {
        String text = byteOrderMark + "{\"payload\": \"\uFFFD\uD83D\uDE00\"}\n" + line;
        // Unlike an encoder, this keeps the unpaired surrogate.
        ByteBuffer bytes = ByteBuffer.allocate(Character.BYTES * text.length()).order(order);
        bytes.asCharBuffer().put(text);
        var reader = new OrderReader(new ByteArrayInputStream(bytes.array()));

        assertEquals("\uFFFD\uD83D\uDE00", new String(reader.readLine(false).payload(), UTF_8));
        assertEquals(
            "line 2: invalid UTF-16: an unpaired surrogate or an incomplete character",
            assertThrows(IllegalArgumentException.class, () -> reader.readLine(false))
                .getMessage());
      }
    }
  }

  @Test
  void namesLineOfMalformedOrder() {
    assertRejected("line 2: invalid JSON", "buy");
    assertRejected("line 2: invalid JSON", "{\"payload\": \"a\"\n" + FIRST_LINE);
    assertRejected("line 2: expected an object", "[" + FIRST_LINE + "]");
    assertRejected("line 2: expected an object", "{\"payload\": 1}");
    assertRejected("line 2: expected an object", "{\"payload\": \"a\", \"payload\": \"b\"}");
    assertRejected("line 2: Illegal base64", "{\"payload_base64\": \"**\"}");
    assertRejected("line 2: the payload has 1025", "{\"payload\": \"" + "x".repeat(1025) + "\"}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-8", "UTF-16LE", "UTF-16BE", "UTF-32LE", "UTF-32BE"})
  void returnsNoPayloadFromLineThatContinuesAfterObject(Charset charset) throws IOException {
    for (String lineEnd : List.of("\n", " \t\r\n", "\r")) {
      for (String suffix : List.of("50\"}", " ,", "}", "{\"payload\": \"c\"}", "\u200A")) {
        String text =
            "{\"payload\": \"a }\"}" + lineEnd + "{\"payload\": \"b\"}" + suffix + lineEnd;
        var reader = new OrderReader(new ByteArrayInputStream(text.getBytes(charset)));

        assertEquals("a }", new String(reader.readLine(false).payload(), UTF_8));
        assertEquals(
            "line 2: invalid JSON: the line continues after the object",
            assertThrows(IllegalArgumentException.class, () -> reader.readLine(false))
                .getMessage());
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-8", "UTF-16LE", "UTF-16BE", "UTF-32LE", "UTF-32BE"})
  void returnsPayloadWithoutReadingBeyondItsLine(Charset charset) throws IOException {
    InputStream closedInput = InputStream.nullInputStream();
    closedInput.close();
    var line = new ByteArrayInputStream(FIRST_LINE.getBytes(charset));

    var reader = new OrderReader(new SequenceInputStream(line, closedInput));

    assertEquals("a", new String(reader.readLine(false).payload(), UTF_8));
  }

  @Test
  void readsMutatedOrders() {
    fuzzParser(
        (FIRST_LINE + "{\"payload_base64\": \"AAEC\"}\n").getBytes(UTF_8),
        bytes -> readPayloads(new String(bytes, ISO_8859_1), ISO_8859_1),
        IllegalArgumentException.class);
  }

  private static void assertRejected(String expectedPrefix, String secondLine) {
    String message =
        assertThrows(
                IllegalArgumentException.class,
                () -> readPayloads(FIRST_LINE + secondLine, ISO_8859_1))
            .getMessage();
    assertTrue(message.startsWith(expectedPrefix), message);
  }

  private static List<String> readPayloads(String text, Charset charset) throws IOException {
    var reader = new OrderReader(new ByteArrayInputStream(text.getBytes(charset)));
    List<String> payloads = new ArrayList<>();
    for (var line = reader.readLine(false); line != null; line = reader.readLine(false)) {
      byte[] payload = line.payload();
      payloads.add(new String(payload, UTF_8));
    }
    return payloads;
  }
}
