package org.bilbrook.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.protocol.BatchWriter;
import org.bilbrook.protocol.Limits;
import org.bilbrook.protocol.ResultCursor;
import org.bilbrook.protocol.ResultList;
import org.bilbrook.protocol.StreamSection;
import org.junit.jupiter.api.Test;

class FeedPrinterTest {
  private static final List<byte[]> ORDER_AND_RESULT =
      List.of("a\t\"ö\"\\".getBytes(UTF_8), new byte[] {(byte) 0xC3});

  @Test
  void printsJsonLines() throws IOException {
    assertEquals(
        """
        {"sequence":7,"batch":3,"kind":"order","gateway_id":5,"corrected_ns":1000,\
        "declared_bound_ns":40,"late":false,"payload":"a\\t\\"ö\\"\\\\"}
        {"sequence":8,"batch":3,"kind":"result","gateway_id":5,"late":false,"payload_base64":"ww=="}
        """,
        printBatch(FeedPrinter.Format.JSONL, ORDER_AND_RESULT));
  }

  @Test
  void printsCsv() throws IOException {
    assertEquals(
        List.of("7,3,order,5,1000,40,false,\"a\t\"\"ö\"\"\\\",", "8,3,result,5,,,false,,ww=="),
        printBatch(FeedPrinter.Format.CSV, ORDER_AND_RESULT).lines().skip(1).toList());
  }

  @Test
  void guardsCsvFormulasAndKeepsExactBytes() throws IOException {
    List<byte[]> payloads =
        List.of(
            "=1+1".getBytes(UTF_8),
            "'=1+1".getBytes(UTF_8),
            "-5".getBytes(UTF_8),
            new byte[] {(byte) 0xF8, 0, 0},
            new byte[0]);

    assertEquals(
        List.of("\"'=1+1\",PTErMQ==", "\"'=1+1\",", "\"'-5\",LTU=", ",'+AAA", "\"\","),
        printBatch(FeedPrinter.Format.CSV, payloads)
            .lines()
            .skip(1)
            .map(line -> line.replaceFirst(".*false,", ""))
            .toList());
  }

  @Test
  void jsonParserRecoversEveryPayload() throws IOException {
    List<byte[]> payloads = new ArrayList<>(List.of(new byte[0]));
    for (int value = 0; value < 1 << 16; value++) {
      payloads.add(new byte[] {(byte) (value >> 8), (byte) value});
    }
    for (int index = 0; index < 100; index++) {
      payloads.add("\"".repeat(Limits.MAX_PAYLOAD_LENGTH).getBytes(UTF_8));
    }

    List<String> lines = new ArrayList<>();
    for (int index = 0; index < payloads.size(); index += Limits.MAX_BATCH_RECORD_COUNT) {
      int endIndex = Math.min(index + Limits.MAX_BATCH_RECORD_COUNT, payloads.size());
      printBatch(FeedPrinter.Format.JSONL, payloads.subList(index, endIndex))
          .lines()
          .forEach(lines::add);
    }

    assertEquals(payloads.size(), lines.size());
    var mapper = new ObjectMapper();
    for (int index = 0; index < lines.size(); index++) {
      JsonNode line = mapper.readTree(lines.get(index));
      assertArrayEquals(
          payloads.get(index),
          line.has("payload")
              ? line.get("payload").textValue().getBytes(UTF_8)
              : line.get("payload_base64").binaryValue());
    }
  }

  /** The last payload is a result. */
  private static String printBatch(FeedPrinter.Format format, List<byte[]> payloads)
      throws IOException {
    var buffer = new ExpandableArrayBuffer();
    BatchWriter writer =
        new BatchWriter()
            .startBatch(buffer, 0, 3, 7, 1, new byte[0], 1000, 0, payloads.size() - 1, 1);
    for (byte[] payload : payloads) {
      writer.addRecord(5, 1000, 40, new UnsafeBuffer(payload), 0, payload.length);
    }
    var output = new ByteArrayOutputStream();
    BatchView batch = new BatchView().wrap(buffer, 0, writer.getLength());
    var results = new ResultList();
    new StreamSection().mergeResults(batch, ResultList.NO_RECORDS, results);
    new FeedPrinter(format, output)
        .printRecords(
            batch, new ResultCursor().wrap(results.getRecords()), 0, payloads.size(), false);
    return output.toString(UTF_8);
  }
}
