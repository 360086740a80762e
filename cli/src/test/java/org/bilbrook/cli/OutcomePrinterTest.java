package org.bilbrook.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import org.junit.jupiter.api.Test;

class OutcomePrinterTest {
  @Test
  void limitsConfirmationToWrittenOutcomes() {
    var bytes = new ByteArrayOutputStream();
    var output = new PrintWriter(bytes, false, UTF_8);
    var printer = new OutcomePrinter(output, false, (_, _) -> false);
    printer.onLoggedOn(1);
    // The monitor blocks the write.
    synchronized (bytes) {
      printer.onAcknowledged(1, 70, 1000);
      assertEquals(0, printer.getConfirmationLimit());
    }
    Polling.waitUntil("outcome 1 is written", () -> printer.getConfirmationLimit() >= 1);

    output.close();
    printer.onAcknowledged(2, 71, 1000);
    printer.close();

    assertEquals(1, printer.getConfirmationLimit());
    assertEquals(1, bytes.toString(UTF_8).lines().count());
    assertThrows(IOException.class, printer::checkOutput);
  }
}
