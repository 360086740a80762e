package org.bilbrook.client.participant;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.File;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Runs the vectors that the Python client also runs. */
class ResultStreamsTest {
  private final ObjectMapper mapper = new ObjectMapper();
  private final JsonNode vectors;

  ResultStreamsTest() throws IOException {
    vectors = mapper.readTree(new File("../protocol/vectors/topic-starts.json"));
  }

  @Test
  void keepsStartsUntilLastIsReached() {
    for (JsonNode vector : vectors.get("cases")) {
      ResultStreams streams =
          createStreams(vector.get("topics").valueStream().map(JsonNode::asText).toList());
      String text = vector.get("text").asText();

      streams.setStarts(text, 1);

      assertEquals(
          vector.get("isPending").asBoolean() ? text : "",
          streams.getPendingStarts(vector.get("nextSequence").asLong()),
          vector::toString);
    }
  }

  @Test
  void rejectsMalformedStarts() {
    for (JsonNode text : vectors.get("malformed")) {
      assertThrows(
          IllegalArgumentException.class,
          () -> createStreams(List.of("A")).setStarts(text.asText(), 1),
          text::toString);
    }
  }

  @Test
  void readsPositionThatWasSavedWithoutStarts() throws IOException {
    String json = "{\"nextBatchNumber\": 2, \"nextSequence\": 3, \"epoch\": 4, \"hash\": 5}";

    assertEquals(new FeedPosition(2, 3, 4, 5), mapper.readValue(json, FeedPosition.class));
  }

  @Test
  void refusesTopicThatWasDecodedInWrongCharset() {
    assertThrows(IllegalArgumentException.class, () -> createStreams(List.of("Z\uFFFDrich")));
    assertThrows(IllegalArgumentException.class, () -> createStreams(List.of("\uFEFFQ48")));
  }

  private static ResultStreams createStreams(List<String> topics) {
    return new ResultStreams("acme", topics, new BatchDecryptor(false));
  }
}
