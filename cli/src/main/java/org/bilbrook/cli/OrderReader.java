package org.bilbrook.cli;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import java.io.BufferedInputStream;
import java.io.CharConversionException;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.charset.CharsetEncoder;
import java.util.Base64;
import java.util.HashSet;
import java.util.Set;
import org.bilbrook.protocol.Limits;
import org.bilbrook.protocol.ResultLabel;
import org.jspecify.annotations.Nullable;

/** Reads payloads from a sequence of JSON objects, each of which must end its line. */
final class OrderReader {
  private static final String EXPECTED_OBJECT =
      "expected an object with one string field, \"payload\" or \"payload_base64\"";

  private static final Set<String> RESULT_FIELDS =
      Set.of("topic", "recipient", "snapshot", "snapshot_end");

  /**
   * One object of the input.
   *
   * @param snapshotTopic null unless it is a part of a snapshot
   * @param isSnapshotEnd null unless the input states it
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Line(
      byte[] payload,
      ResultLabel label,
      @Nullable String snapshotTopic,
      @Nullable Boolean isSnapshotEnd,
      boolean isCancelOnly) {}

  private final CharsetEncoder encoder = UTF_8.newEncoder();
  private final TokenInput source;
  private final JsonParser parser;

  /** Blocks until {@code input} has the first four bytes, which show its encoding. */
  OrderReader(InputStream input) throws IOException {
    source = new TokenInput(input);
    try {
      parser = createParser(source);
    } catch (CharConversionException e) {
      throw createError(1, e.getMessage(), e);
    }
  }

  /** Replaces Jackson's UTF-16 decoder, which substitutes U+FFFD for malformed input. */
  private static JsonParser createParser(InputStream source) throws IOException {
    var factory = new JsonFactory();
    source.mark(Integer.MAX_VALUE);
    JsonParser parser = factory.createParser(source);
    if (!(parser.getInputSource() instanceof InputStreamReader reader)) {
      source.mark(0);
      return parser;
    }
    source.reset();
    int firstByte = source.read();
    source.reset();
    source.mark(0);
    boolean hasByteOrderMark = firstByte == 0xFE || firstByte == 0xFF;
    Charset charset = hasByteOrderMark ? UTF_16 : Charset.forName(reader.getEncoding());
    return factory.createParser(new InputStreamReader(source, charset.newDecoder()));
  }

  /**
   * Returns the next line, or null at the end of the input. Only a result can have labels.
   *
   * @throws IllegalArgumentException with the line number, if the next order is malformed
   */
  @Nullable Line readLine(boolean isResult) throws IOException {
    int lineNumber = 0;
    try {
      if (parser.nextToken() == null) {
        return null;
      }
      lineNumber = parser.currentTokenLocation().getLineNr();
      Line line = parseLine(isResult);
      checkLineEnd();
      return line;
    } catch (JsonProcessingException e) {
      throw createError(
          lineNumber > 0 ? lineNumber : parser.currentLocation().getLineNr(),
          "invalid JSON: " + e.getOriginalMessage(),
          e);
    } catch (CharConversionException e) {
      throw createError(parser.currentLocation().getLineNr(), e.getMessage(), e);
    } catch (CharacterCodingException e) {
      throw createError(
          lineNumber > 0 ? lineNumber : parser.currentLocation().getLineNr(),
          "invalid UTF-16: an unpaired surrogate or an incomplete character",
          e);
    } catch (IllegalArgumentException e) {
      throw createError(lineNumber, e.getMessage(), e);
    }
  }

  private Line parseLine(boolean isResult) throws IOException {
    if (!parser.isExpectedStartObjectToken()) {
      throw new IllegalArgumentException(EXPECTED_OBJECT);
    }
    byte[] payload = null;
    String topic = null;
    String recipient = null;
    boolean isSnapshot = false;
    Boolean isSnapshotEnd = null;
    boolean isCancelOnly = false;
    Set<String> fieldNames = new HashSet<>();
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      if (!isResult && RESULT_FIELDS.contains(name)) {
        throw new IllegalArgumentException(
            "\"" + name + "\" labels a result, and needs --publisher");
      }
      if (!fieldNames.add(name) || (payload != null && name.startsWith("payload"))) {
        throw new IllegalArgumentException(EXPECTED_OBJECT + ", and no field twice");
      }
      switch (name) {
        case "payload" -> payload = encodeText(readText(name));
        case "payload_base64" -> payload = Base64.getDecoder().decode(readText(name));
        case "topic" -> topic = readText(name);
        case "recipient" -> recipient = readText(name);
        case "cancel_only" -> isCancelOnly = readBoolean(name);
        case "snapshot" -> isSnapshot = readBoolean(name);
        case "snapshot_end" -> isSnapshotEnd = readBoolean(name);
        default ->
            throw new IllegalArgumentException(
                EXPECTED_OBJECT + ", but found \"%.80s\"".formatted(name));
      }
    }
    if (payload == null) {
      throw new IllegalArgumentException(EXPECTED_OBJECT);
    }
    if (payload.length > Limits.MAX_PAYLOAD_LENGTH) {
      throw new IllegalArgumentException(
          "the payload has %d bytes; the limit is %d"
              .formatted(payload.length, Limits.MAX_PAYLOAD_LENGTH));
    }
    if (isResult && isCancelOnly) {
      throw new IllegalArgumentException(
          "\"cancel_only\" marks an order, and excludes --publisher");
    }
    if (isSnapshotEnd != null && !isSnapshot) {
      throw new IllegalArgumentException("\"snapshot_end\" needs \"snapshot\": true");
    }
    ResultLabel label = recipient == null ? ResultLabel.NONE : ResultLabel.forRecipient(recipient);
    label = topic == null ? label : label.withTopic(topic);
    return isSnapshot
        ? new Line(payload, label.withSnapshotPart(false, false), topic, isSnapshotEnd, false)
        : new Line(payload, label, null, null, isCancelOnly);
  }

  private String readText(String name) throws IOException {
    String value = parser.nextTextValue();
    if (value == null) {
      throw new IllegalArgumentException(
          "expected an object in which \"" + name + "\" is a string");
    }
    return value;
  }

  private boolean readBoolean(String name) throws IOException {
    Boolean value = parser.nextBooleanValue();
    if (value == null) {
      throw new IllegalArgumentException(
          "expected an object in which \"" + name + "\" is true or false");
    }
    return value;
  }

  /** Bypasses the parser, which would block until the next line has a token. */
  private void checkLineEnd() throws IOException {
    int character;
    do {
      source.mark(Integer.BYTES);
      character = parser.getInputSource() instanceof Reader reader ? reader.read() : source.read();
    } while (character == ' ' || character == '\t');
    if (character != '\n' && character != '\r' && character != -1) {
      throw new IllegalArgumentException("invalid JSON: the line continues after the object");
    }
    // The parser counts the lines.
    source.reset();
  }

  /** Unlike {@link String#getBytes}, rejects text that has no UTF-8 form. */
  private byte[] encodeText(String text) {
    ByteBuffer encoded;
    try {
      encoded = encoder.encode(CharBuffer.wrap(text.toCharArray()));
    } catch (CharacterCodingException e) {
      throw new IllegalArgumentException("\"payload\" has an unpaired UTF-16 surrogate", e);
    }
    byte[] payload = new byte[encoded.remaining()];
    encoded.get(payload);
    return payload;
  }

  private static IllegalArgumentException createError(
      int lineNumber, @Nullable String problem, Exception cause) {
    return new IllegalArgumentException("line " + lineNumber + ": " + problem, cause);
  }

  /**
   * Ends each read after a closing brace, white space or a zero byte. The parser and its UTF-16 or
   * UTF-32 decoder then never buffer anything beyond the end of an object.
   */
  private static final class TokenInput extends FilterInputStream {
    TokenInput(InputStream input) {
      super(new BufferedInputStream(input));
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
      int count = 0;
      while (count < length) {
        int value = read();
        if (value < 0) {
          return count == 0 ? -1 : count;
        }
        buffer[offset + count++] = (byte) value;
        if (value == '}' || value <= ' ') {
          break;
        }
      }
      return count;
    }

    @Override
    public int available() {
      return 0;
    }
  }
}
