package org.bilbrook.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonGenerator;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.util.Base64;
import org.bilbrook.protocol.BatchView;
import org.jspecify.annotations.Nullable;

/** Writes the records of batches as JSON Lines or as CSV. */
final class FeedPrinter {
  /** An output format. */
  enum Format {
    JSONL,
    CSV,
    NONE
  }

  private static final String CSV_HEADER =
      "sequence,batch,kind,gateway_id,corrected_ns,declared_bound_ns,late,payload,payload_base64\n";

  private final Format format;
  private final Writer writer;
  private final JsonGenerator json;

  FeedPrinter(Format format, OutputStream output) throws IOException {
    this.format = format;
    writer = new BufferedWriter(new OutputStreamWriter(output, UTF_8), 1 << 16);
    json = new JsonFactoryBuilder().rootValueSeparator("").build().createGenerator(output);
    if (format == Format.CSV) {
      writer.write(CSV_HEADER);
      writer.flush();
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
      if (index >= startIndex && format == Format.JSONL) {
        printJson(batch, index, isLate, payload);
      } else if (index >= startIndex) {
        printCsv(batch, index, isLate, payload);
      }
    }
    json.flush();
    writer.flush();
  }

  private void printJson(BatchView batch, int index, boolean isLate, byte[] payload)
      throws IOException {
    boolean isOrder = index < batch.getOrderCount();
    json.writeStartObject();
    json.writeNumberField("sequence", batch.getFirstSequence() + index);
    json.writeNumberField("batch", batch.getBatchNumber());
    json.writeStringField("kind", isOrder ? "order" : "result");
    json.writeNumberField("gateway_id", batch.getGatewayId(index));
    if (isOrder) {
      json.writeNumberField("corrected_ns", batch.getCorrectedTimeNs(index));
      json.writeNumberField("declared_bound_ns", batch.getDeclaredBoundNs(index));
    }
    json.writeBooleanField("late", isLate);
    String text = decodeText(payload);
    if (text == null) {
      json.writeBinaryField("payload_base64", payload);
    } else {
      json.writeStringField("payload", text);
    }
    json.writeEndObject();
    json.writeRaw('\n');
  }

  private void printCsv(BatchView batch, int index, boolean isLate, byte[] payload)
      throws IOException {
    boolean isOrder = index < batch.getOrderCount();
    String text = decodeText(payload);
    writer.write(
        (batch.getFirstSequence() + index)
            + ","
            + batch.getBatchNumber()
            + (isOrder ? ",order," : ",result,")
            + batch.getGatewayId(index)
            + ","
            + (isOrder
                ? batch.getCorrectedTimeNs(index) + "," + batch.getDeclaredBoundNs(index)
                : ",")
            + ","
            + isLate
            + (text == null
                ? ",," + Base64.getEncoder().encodeToString(payload)
                : ",\"" + text.replace("\"", "\"\"") + "\",")
            + "\n");
  }

  /** Returns null unless {@code payload} is UTF-8 without control codes other than white space. */
  private static @Nullable String decodeText(byte[] payload) {
    String text = new String(payload, UTF_8);
    for (int i = 0; i < text.length(); i++) {
      char character = text.charAt(i);
      boolean isWhiteSpace = character == '\t' || character == '\n' || character == '\r';
      // Malformed input decodes to the replacement character.
      if (character == '\uFFFD' || (Character.isISOControl(character) && !isWhiteSpace)) {
        return null;
      }
    }
    return text;
  }
}
