package org.bilbrook.client.participant;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.File;
import java.io.IOException;
import java.util.List;
import org.bilbrook.protocol.FormatException;
import org.junit.jupiter.api.Test;

/** Runs the vectors that the Python client also runs. */
class DataValidatorTest {
  private final JsonNode vectors;

  DataValidatorTest() throws IOException {
    vectors = new ObjectMapper().readTree(new File("../protocol/vectors/data-validator.json"));
  }

  @Test
  void limitsCiphertextThatIsProgress() {
    for (JsonNode steps : vectors.get("ciphertexts")) {
      var validator = new DataValidator();
      for (JsonNode step : steps) {
        if (step.isNull()) {
          validator.recordAuthenticProgress();
        } else {
          assertEquals(
              step.get(1).asBoolean(),
              validator.addCiphertext(step.get(0).asInt()),
              steps::toString);
        }
      }
    }
  }

  @Test
  void refusesNonceThatDoesNotRise() {
    for (JsonNode vector : vectors.get("nonces")) {
      var validator = new DataValidator();
      List<Long> nonces = vector.valueStream().map(JsonNode::asLong).toList();
      nonces.subList(0, nonces.size() - 1).forEach(validator::checkNonce);

      assertThrows(
          FormatException.class, () -> validator.checkNonce(nonces.get(nonces.size() - 1)));
    }
  }
}
