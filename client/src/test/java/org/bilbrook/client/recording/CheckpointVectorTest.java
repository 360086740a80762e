package org.bilbrook.client.recording;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.File;
import java.security.cert.X509Certificate;
import java.util.HexFormat;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.protocol.feed.Checkpoint;
import org.junit.jupiter.api.Test;

/** Runs the vectors that the Python client also runs. */
class CheckpointVectorTest {
  @Test
  void acceptsOnlyReplica() throws Exception {
    JsonNode vectors =
        new ObjectMapper().readTree(new File("../protocol/vectors/checkpoints.json"));
    byte[] encodedCa = HexFormat.of().parseHex(vectors.get("caCertificate").asText());
    X509Certificate ca = Checkpoint.decodeCertificate(encodedCa, 0, encodedCa.length);
    for (JsonNode vector : vectors.get("cases")) {
      byte[] bytes = HexFormat.of().parseHex(vector.get("checkpoint").asText());
      var checkpoint = new Checkpoint(new UnsafeBuffer(bytes), 0, bytes.length);

      String role = checkpoint.hasReplicaCertificate() ? "replica" : "unstated";

      assertEquals(
          vector.get("signer").asText(),
          checkpoint.isSignedUnder(ca) ? role : "invalid",
          vector.get("name").asText());
    }
  }
}
