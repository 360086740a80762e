package org.bilbrook.cli;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.client.participant.Delivery;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.protocol.Limits;
import org.bilbrook.protocol.MarketEvent;
import org.bilbrook.protocol.ResultCursor;
import org.jspecify.annotations.Nullable;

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
    final byte[] absentPayload;
    final byte[] lineEnd;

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
      textEnd = encodeAscii(isCsv ? "\"," : "\"");
      base64 = encodeAscii(isCsv ? ",," : ",\"payload_base64\":\"");
      base64End = encodeAscii(isCsv ? "" : "\"");
      absentPayload = encodeAscii(isCsv ? ",," : ",\"private\":true");
      lineEnd = encodeAscii(isCsv ? "\n" : "}\n");
    }
  }

  private static final String CSV_HEADER =
      "sequence,batch,kind,gateway_id,corrected_ns,declared_bound_ns,late,payload,payload_base64";
  private static final String CSV_LABEL_HEADER =
      ",topic,recipient,stream_sequence,snapshot,snapshot_start,snapshot_end";
  private static final byte[] JSON_CANCEL_ONLY = encodeAscii(",\"cancel_only\":true");
  private static final byte[] JSON_STREAM_SEQUENCE = encodeAscii(",\"stream_sequence\":");

  private static final byte[] CSV_TEXT_FIELD_END = encodeAscii("\",");
  private static final int FLUSH_LENGTH = 1 << 16;

  /**
   * Each of the two forms of a payload is at most twice as long, and the rest under 1,024 bytes.
   */
  private static final int MAX_LINE_LENGTH = 4 * Limits.MAX_PAYLOAD_LENGTH + 1024;

  private final Format format;
  private final boolean hasTopics;
  private final Syntax syntax;
  private final OutputStream output;
  private final byte[] lines = new byte[FLUSH_LENGTH + MAX_LINE_LENGTH];
  private final UnsafeBuffer linesBuffer = new UnsafeBuffer(lines);
  private final byte[] encodedPayload = new byte[2 * Limits.MAX_PAYLOAD_LENGTH];
  private final CharsetDecoder decoder = UTF_8.newDecoder();
  private final CharBuffer decodedPayload = CharBuffer.allocate(Limits.MAX_PAYLOAD_LENGTH);
  private int length;

  FeedPrinter(Format format, OutputStream output) throws IOException {
    this(format, output, false);
  }

  /** With {@code hasTopics}, CSV has the columns of the labels, and only results are printed. */
  FeedPrinter(Format format, OutputStream output, boolean hasTopics) throws IOException {
    this.format = format;
    this.output = output;
    this.hasTopics = hasTopics;
    syntax = new Syntax(format == Format.CSV);
    if (format == Format.CSV) {
      appendBytes(encodeAscii(CSV_HEADER + (hasTopics ? CSV_LABEL_HEADER : "") + "\n"));
      flushLines();
    }
  }

  /** Prints a batch's events as JSON Lines. */
  void printEvents(List<MarketEvent> events, long batchNumber) throws IOException {
    for (MarketEvent event : events) {
      var line =
          new StringBuilder("{\"event\":\"").append(event.kind().name().toLowerCase(Locale.ROOT));
      line.append("\",\"batch\":").append(batchNumber);
      line.append(",\"utc\":\"")
          .append(Instant.ofEpochSecond(0, event.utcNs()))
          .append("\",\"utc_ns\":")
          .append(event.utcNs());
      if (event.hasGateway()) {
        line.append(",\"gateway_id\":").append(event.gatewayId());
      }
      if (event.kind() == MarketEvent.Kind.SUSPEND) {
        line.append(",\"allow_cancels\":").append(event.allowsCancels());
      }
      appendBytes(encodeAscii(line.toString()));
      endLine();
    }
  }

  /** Prints and flushes a delivery's records up to {@code toSequence}. */
  void printDelivery(Delivery delivery, long toSequence) throws IOException {
    BatchView batch = delivery.getBatch();
    if (format == Format.NONE) {
      return;
    }
    if (!hasTopics) {
      int endIndex =
          Math.clamp(toSequence - batch.getFirstSequence() + 1, 0, batch.getRecordCount());
      // A results-only feed has orders only for its recording.
      int startIndex =
          Math.max(delivery.getStartIndex(), delivery.isResultsOnly() ? batch.getOrderCount() : 0);
      printRecords(batch, delivery.getResults(), startIndex, endIndex, delivery.isLate());
      return;
    }
    for (ResultCursor result = delivery.getResults();
        result.next() && result.getSequence() <= toSequence; ) {
      appendResult(result, batch.getBatchNumber(), delivery.isLate());
    }
    flushLines();
  }

  /**
   * Prints and flushes records {@code [startIndex, endIndex)} of {@code batch}.
   *
   * @param results the readable results from {@code startIndex} on
   */
  void printRecords(
      BatchView batch, ResultCursor results, int startIndex, int endIndex, boolean isLate)
      throws IOException {
    boolean hasResult = results.next();
    int payloadOffset = batch.getFirstPayloadOffset();
    for (int index = 0; index < endIndex; index++) {
      byte[] payload = new byte[batch.getPayloadLength(index)];
      batch.getBuffer().getBytes(payloadOffset, payload);
      payloadOffset += payload.length;
      if (hasResult && results.getSequence() == batch.getFirstSequence() + index) {
        appendResult(results, batch.getBatchNumber(), isLate);
        hasResult = results.next();
      } else if (index >= startIndex) {
        appendFields(batch, index, isLate);
        if (index < batch.getOrderCount() || batch.isSessionEnd(index)) {
          appendPayload(payload);
        } else {
          appendBytes(syntax.absentPayload);
        }
        endLine();
      }
    }
    flushLines();
  }

  /** Prints and flushes an order of the ordering feed, which has no payload or cancel-only mark. */
  void printOrdering(BatchView batch, int index) throws IOException {
    appendFields(batch, index, true);
    endLine();
    flushLines();
  }

  private void appendResult(ResultCursor result, long batchNumber, boolean isLate)
      throws IOException {
    appendNumber(syntax.sequence, result.getSequence());
    appendNumber(syntax.batch, batchNumber);
    appendNumber(syntax.resultGateway, result.getGatewayId());
    appendBytes(syntax.absentTimes);
    appendBytes(isLate ? syntax.late : syntax.onTime);
    if (format == Format.JSONL && result.getBody().hasStream()) {
      appendJsonLabel(result);
    }
    appendPayload(result.copyPayload());
    if (format == Format.CSV && hasTopics) {
      appendCsvLabel(result);
    }
    endLine();
  }

  private void appendJsonLabel(ResultCursor result) {
    appendName(",\"topic\":\"", result.getTopic());
    appendName(",\"private\":true,\"recipient\":\"", result.getRecipient());
    appendNumber(JSON_STREAM_SEQUENCE, result.getStreamSequence());
    if (result.isSnapshot()) {
      appendBytes(
          encodeAscii(
              ",\"snapshot\":true,\"snapshot_start\":"
                  + result.isSnapshotStart()
                  + ",\"snapshot_end\":"
                  + result.isSnapshotEnd()));
    }
  }

  private void appendCsvLabel(ResultCursor result) {
    appendName(",\"", Objects.requireNonNullElse(result.getTopic(), ""));
    appendName(",\"", Objects.requireNonNullElse(result.getRecipient(), ""));
    appendBytes(
        encodeAscii(
            ","
                + result.getStreamSequence()
                + ","
                + result.isSnapshot()
                + ","
                + result.isSnapshotStart()
                + ","
                + result.isSnapshotEnd()));
  }

  private void appendName(String prefix, @Nullable String name) {
    if (name != null) {
      appendBytes(encodeAscii(prefix));
      byte[] bytes = name.getBytes(UTF_8);
      if (bytes.length > 0) {
        appendFormulaGuard(bytes[0]);
      }
      for (byte value : bytes) {
        appendEscaped(value);
      }
      lines[length++] = '"';
    }
  }

  private void endLine() throws IOException {
    appendBytes(syntax.lineEnd);
    if (length >= FLUSH_LENGTH) {
      flushLines();
    }
  }

  private void appendFields(BatchView batch, int index, boolean isLate) {
    appendNumber(syntax.sequence, batch.getFirstSequence() + index);
    appendNumber(syntax.batch, batch.getBatchNumber());
    if (index < batch.getOrderCount()) {
      appendNumber(syntax.orderGateway, batch.getGatewayId(index));
      appendNumber(syntax.correctedTime, batch.getCorrectedTimeNs(index));
      appendNumber(syntax.declaredBound, batch.getDeclaredBoundNs(index));
      if (format == Format.JSONL && batch.isCancelOnly(index)) {
        appendBytes(JSON_CANCEL_ONLY);
      }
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
