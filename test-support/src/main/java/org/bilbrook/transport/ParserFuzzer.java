package org.bilbrook.transport;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.Random;
import org.junit.jupiter.api.function.ThrowingConsumer;

/** Seeded mutations of a valid input. {@code -Dfuzz.caseCount=N} searches further. */
public final class ParserFuzzer {
  private static final int CASE_COUNT = Integer.getInteger("fuzz.caseCount", 2000);

  private ParserFuzzer() {}

  /** Asserts that {@code parser} accepts each mutation or throws {@code expectedType}. */
  public static void fuzzParser(
      byte[] validInput, ThrowingConsumer<byte[]> parser, Class<? extends Exception> expectedType) {
    assertDoesNotThrow(() -> parser.accept(validInput));
    var random = new Random(1);
    int errorCount = 0;
    for (int index = 0; index < CASE_COUNT; index++) {
      byte[] input = mutateInput(validInput, random);
      try {
        parser.accept(input);
      } catch (Throwable e) {
        assertInstanceOf(expectedType, e, () -> e + " for " + HexFormat.of().formatHex(input));
        assertNotNull(e.getMessage());
        errorCount++;
      }
    }
    assertTrue(errorCount > CASE_COUNT / 10, "only " + errorCount + " inputs were rejected");
  }

  /** Bytes copied from elsewhere in the input keep a text within its own alphabet. */
  public static byte[] mutateInput(byte[] validInput, Random random) {
    byte[] input = validInput.clone();
    for (int count = 1 + random.nextInt(3); count > 0; count--) {
      int index = random.nextInt(input.length);
      int endIndex = Math.min(input.length, index + 1 + random.nextInt(8));
      switch (random.nextInt(4)) {
        case 0 -> input[index] = (byte) random.nextInt();
        case 1 -> Arrays.fill(input, index, endIndex, (byte) -random.nextInt(2));
        default -> {
          int length = endIndex - index;
          System.arraycopy(
              validInput, random.nextInt(input.length - length + 1), input, index, length);
        }
      }
    }
    return random.nextInt(5) == 0 ? Arrays.copyOf(input, random.nextInt(input.length + 8)) : input;
  }
}
