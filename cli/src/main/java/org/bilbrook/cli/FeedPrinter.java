package org.bilbrook.cli;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;
import java.util.Base64;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.protocol.Limits;

/**
 * Writes the records of batches as JSON Lines or as CSV. It formats bytes directly, because a JSON
 * generator is slower than the feed at its peak; see journal/audit.md.
 */
final class FeedPrinter {
  /** An output format. */
  enum Format {
    JSONL,
    CSV,
    NONE
  }

  /** The constant text before each field and at the end of a line, in one format. */
  private static final class Syntax {
    final byte[] sequence;
    final byte[] batch;
    final byte[] orderGateway;
    final byte[] resultGateway;
    final byte[] sessionEndGateway;
    final byte[] correctedTime;
    final byte[] declaredBound;
    final byte[] absentTimes;
    final byte[] late;
    final byte[] onTime;
    final byte[] text;
    final byte[] textEnd;
    final byte[] base64;
    final byte[] base64End;

    Syntax(boolean isCsv) {
      sequence = encodeAscii(isCsv ? "" : "{\"sequence\":");
      batch = encodeAscii(isCsv ? "," : ",\"batch\":");
      orderGateway = encodeAscii(isCsv ? ",order," : ",\"kind\":\"order\",\"gateway_id\":");
      sessionEndGateway =
          encodeAscii(isCsv ? ",session_end," : ",\"kind\":\"session_end\",\"gateway_id\":");
      resultGateway = encodeAscii(isCsv ? ",result," : ",\"kind\":\"result\",\"gateway_id\":");
      correctedTime = encodeAscii(isCsv ? "," : ",\"corrected_ns\":");
      declaredBound = encodeAscii(isCsv ? "," : ",\"declared_bound_ns\":");
      absentTimes = encodeAscii(isCsv ? ",," : "");
      late = encodeAscii(isCsv ? ",true" : ",\"late\":true");
      onTime = encodeAscii(isCsv ? ",false" : ",\"late\":false");
      text = encodeAscii(isCsv ? ",\"" : ",\"payload\":\"");
      textEnd = encodeAscii(isCsv ? "\",\n" : "\"}\n");
      base64 = encodeAscii(isCsv ? ",," : ",\"payload_base64\":\"");
      base64End = encodeAscii(isCsv ? "\n" : "\"}\n");
    }
  }

  private static final String CSV_HEADER =
      "sequence,batch,kind,gateway_id,corrected_ns,declared_bound_ns,late,payload,payload_base64\n";

  private static final byte[] CSV_TEXT_FIELD_END = encodeAscii("\",");
  private static final int FLUSH_LENGTH = 1 << 16;

  /** Each of the two forms of a payload is at most twice as long, and the rest under 512 bytes. */
  private static final int MAX_LINE_LENGTH = 4 * Limits.MAX_PAYLOAD_LENGTH + 512;

  private final Format format;
  private final Syntax syntax;
  private final OutputStream output;
  private final byte[] lines = new byte[FLUSH_LENGTH + MAX_LINE_LENGTH];
  private final UnsafeBuffer linesBuffer = new UnsafeBuffer(lines);
  private final byte[] encodedPayload = new byte[2 * Limits.MAX_PAYLOAD_LENGTH];
  private final CharsetDecoder decoder = UTF_8.newDecoder();
  private final CharBuffer decodedPayload = CharBuffer.allocate(Limits.MAX_PAYLOAD_LENGTH);
  private int length;

  FeedPrinter(Format format, OutputStream output) throws IOException {
    this.format = format;
    this.output = output;
    syntax = new Syntax(format == Format.CSV);
    if (format == Format.CSV) {
      appendBytes(encodeAscii(CSV_HEADER));
      flushLines();
    }
  }

  /** Prints and flushes records {@code [startIndex, endIndex)} of {@code batch}. */
  void printRecords(BatchView batch, int startIndex, int endIndex, boolean isLate)
      throws IOException {
    if (format == Format.NONE) {
      return;
    }
    int payloadOffset = batch.getFirstPayloadOffset();
    for (int index = 0; index < endIndex; index++) {
      byte[] payload = new byte[batch.getPayloadLength(index)];
      batch.getBuffer().getBytes(payloadOffset, payload);
      payloadOffset += payload.length;
      if (index >= startIndex) {
        appendFields(batch, index, isLate);
        appendPayload(payload);
      }
      if (length >= FLUSH_LENGTH) {
        flushLines();
      }
    }
    flushLines();
  }

  private void appendFields(BatchView batch, int index, boolean isLate) {
    appendNumber(syntax.sequence, batch.getFirstSequence() + index);
    appendNumber(syntax.batch, batch.getBatchNumber());
    if (index < batch.getOrderCount()) {
      appendNumber(syntax.orderGateway, batch.getGatewayId(index));
      appendNumber(syntax.correctedTime, batch.getCorrectedTimeNs(index));
      appendNumber(syntax.declaredBound, batch.getDeclaredBoundNs(index));
    } else {
      appendNumber(
          batch.isSessionEnd(index) ? syntax.sessionEndGateway : syntax.resultGateway,
          batch.getGatewayId(index));
      appendBytes(syntax.absentTimes);
    }
    appendBytes(isLate ? syntax.late : syntax.onTime);
  }

  private void appendPayload(byte[] payload) {
    if (!isText(payload)) {
      appendBase64(syntax.base64, payload);
      return;
    }
    appendBytes(syntax.text);
    boolean isGuarded = payload.length > 0 && appendFormulaGuard(payload[0]);
    for (byte value : payload) {
      appendEscaped(value);
    }
    if (isGuarded) {
      // The guard cannot be told from a payload's own apostrophe, so the exact bytes follow.
      appendBase64(CSV_TEXT_FIELD_END, payload);
    } else {
      appendBytes(syntax.textEnd);
    }
  }

  private void appendBase64(byte[] prefix, byte[] payload) {
    appendBytes(prefix);
    int encodedLength = Base64.getEncoder().encode(payload, encodedPayload);
    appendFormulaGuard(encodedPayload[0]);
    System.arraycopy(encodedPayload, 0, lines, length, encodedLength);
    length += encodedLength;
    appendBytes(syntax.base64End);
  }

  /**
   * Appends an apostrophe if a spreadsheet would evaluate the field, and returns whether it did.
   */
  private boolean appendFormulaGuard(byte firstByte) {
    boolean isFormula = format == Format.CSV && CsvText.isFormulaPrefix(firstByte);
    if (isFormula) {
      lines[length++] = '\'';
    }
    return isFormula;
  }

  /** Text has no other byte that needs an escape, since it has no other control code. */
  private void appendEscaped(byte value) {
    if (format == Format.CSV) {
      if (value == '"') {
        lines[length++] = '"';
      }
    } else if (value == '"' || value == '\\' || isWhiteSpaceControl(value)) {
      lines[length++] = '\\';
      lines[length++] =
          switch (value) {
            case '\t' -> 't';
            case '\n' -> 'n';
            case '\r' -> 'r';
            default -> value;
          };
      return;
    }
    lines[length++] = value;
  }

  private void appendNumber(byte[] prefix, long value) {
    appendBytes(prefix);
    length += linesBuffer.putLongAscii(length, value);
  }

  private void appendBytes(byte[] bytes) {
    System.arraycopy(bytes, 0, lines, length, bytes.length);
    length += bytes.length;
  }

  private void flushLines() throws IOException {
    output.write(lines, 0, length);
    output.flush();
    length = 0;
  }

  /** Returns whether {@code payload} is UTF-8 without control codes other than white space. */
  private boolean isText(byte[] payload) {
    boolean isAscii = true;
    for (byte value : payload) {
      if (value >= 0 && Character.isISOControl(value) && !isWhiteSpaceControl(value)) {
        return false;
      }
      isAscii &= value >= 0;
    }
    return isAscii
        || (decoder
                .reset()
                .decode(ByteBuffer.wrap(payload), decodedPayload.clear(), true)
                .isUnderflow()
            && decodedPayload.flip().chars().noneMatch(code -> code >= 0x80 && code <= 0x9F));
  }

  private static boolean isWhiteSpaceControl(byte value) {
    return value == '\t' || value == '\n' || value == '\r';
  }

  private static byte[] encodeAscii(String text) {
    return text.getBytes(US_ASCII);
  }
}
