package com.example;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.bilbrook.client.gateway.GatewayListener;
import org.bilbrook.protocol.RefusalReason;

/**
 * An append-only text file with these lines:
 *
 * <pre>
 * EPOCH epoch
 * SUBMITTED gatewaySequence orderIndex
 * ACKNOWLEDGED gatewaySequence sequence
 * REFUSED gatewaySequence reason
 * </pre>
 *
 * <p>Each line goes to the operating system without buffering, so it survives a kill of the
 * process. It is not synced, so a power loss can lose the last lines.
 */
final class OrderJournal implements GatewayListener, AutoCloseable {
  private final RandomAccessFile file;
  private final NavigableMap<Long, Integer> orderIndexesByGatewaySequence = new TreeMap<>();
  private long epoch;
  private long lastOutcomeGatewaySequence;

  OrderJournal(Path path) throws IOException {
    file = new RandomAccessFile(path.toFile(), "rw");
    String text = Files.readString(path, US_ASCII);
    int completeLength = text.lastIndexOf('\n') + 1;
    text.substring(0, completeLength).lines().forEach(this::applyLine);
    // Removes a line that a kill left incomplete.
    file.setLength(completeLength);
    file.seek(completeLength);
  }

  /** Throws if the exchange restored a backup since this journal began, which can lose orders. */
  synchronized void checkEpoch(long currentEpoch) {
    if (epoch == 0) {
      appendLine("EPOCH " + currentEpoch);
    } else if (epoch != currentEpoch) {
      throw new IllegalStateException(
          "the epoch is %d, but the journal's is %d; reconcile it with the feed"
              .formatted(currentEpoch, epoch));
    }
  }

  /** Returns the index of the first order that the service does not have. */
  synchronized int findNextOrderIndex(long nextGatewaySequence) {
    Map.Entry<Long, Integer> last = orderIndexesByGatewaySequence.lowerEntry(nextGatewaySequence);
    return last == null ? 0 : last.getValue() + 1;
  }

  /** Must precede the submission, so that the service has no order that the journal lacks. */
  void recordSubmission(long gatewaySequence, int orderIndex) {
    appendLine("SUBMITTED " + gatewaySequence + " " + orderIndex);
  }

  @Override
  public void onAcknowledged(long gatewaySequence, long sequence, long declaredBoundNs) {
    recordOutcome("ACKNOWLEDGED", gatewaySequence, Long.toString(sequence));
  }

  @Override
  public void onRefused(long gatewaySequence, RefusalReason reason) {
    recordOutcome("REFUSED", gatewaySequence, reason.name());
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  /**
   * The client confirms an outcome only after its listener returns. The service repeats unconfirmed
   * outcomes to the next process, so those that are in the journal are skipped.
   */
  private synchronized void recordOutcome(String type, long gatewaySequence, String detail) {
    if (gatewaySequence > lastOutcomeGatewaySequence
        && orderIndexesByGatewaySequence.containsKey(gatewaySequence)) {
      appendLine(String.join(" ", type, Long.toString(gatewaySequence), detail));
    }
  }

  private synchronized void appendLine(String line) {
    try {
      file.write((line + "\n").getBytes(US_ASCII));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    applyLine(line);
  }

  private void applyLine(String line) {
    String[] fields = line.split(" ", -1);
    long number = Long.parseLong(fields[1]);
    switch (fields[0]) {
      case "EPOCH" -> epoch = number;
      case "SUBMITTED" -> orderIndexesByGatewaySequence.put(number, Integer.parseInt(fields[2]));
      case "ACKNOWLEDGED", "REFUSED" -> lastOutcomeGatewaySequence = number;
      default -> throw new IllegalArgumentException("unknown journal line: " + line);
    }
  }
}
