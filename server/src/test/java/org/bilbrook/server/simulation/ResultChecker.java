package org.bilbrook.server.simulation;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import org.bilbrook.client.participant.Delivery;
import org.bilbrook.client.participant.ParticipantSettings;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.protocol.ResultCursor;
import org.bilbrook.protocol.ResultLabel;

/**
 * Judges private results, topics and snapshots. A result's payload is its index, from which its
 * label follows, and the publisher's acknowledgements give its sequence number. So no expectation
 * comes from the feed.
 */
final class ResultChecker {
  static final String UNKNOWN_FIRM = "firm-none";

  /** A result as its publisher submitted it, or as a reader received it. */
  record Result(
      long index,
      String topic,
      String recipient,
      boolean isSnapshot,
      boolean isFirst,
      boolean isLast) {
    static Result createResult(long index) {
      String topic = "T" + index / 16 % 3;
      int phase = (int) (index % 16);
      return switch (phase) {
        case 0 -> new Result(index, null, null, false, false, false);
        case 1, 2, 3 ->
            new Result(
                index,
                topic,
                null,
                index % 64 < 32,
                index % 64 == 1 || index % 64 == 17,
                index % 64 == 3 || index % 64 == 18);
        case 4, 5, 6, 7 -> new Result(index, "T" + phase % 3, null, false, false, false);
        case 8 -> new Result(index, null, UNKNOWN_FIRM, false, false, false);
        default ->
            new Result(
                index, phase % 2 == 0 ? topic : null, "firm-" + index % 4, false, false, false);
      };
    }

    ResultLabel createLabel() {
      ResultLabel label =
          recipient == null ? ResultLabel.NONE : ResultLabel.forRecipient(recipient);
      label = topic == null ? label : label.withTopic(topic);
      return isSnapshot ? label.withSnapshotPart(isFirst, isLast) : label;
    }

    /** The marker lets the checker search public bytes for a private payload. */
    byte[] createPayload() {
      return ((recipient == null ? "public " : "secret ")
              + index
              + " ".repeat((int) (index % 101 == 0 ? 1000 : 0)))
          .getBytes(US_ASCII);
    }
  }

  /** What one participant process has received. */
  static final class Reading {
    final String firm;
    final boolean isPublisher;
    final List<String> topics;
    final long startSequence;
    final long acknowledgedAtStart;
    final TreeMap<Long, Result> received = new TreeMap<>();
    long nextSequence;

    /** {@code topics} is null for the full feed. */
    Reading(
        String firm,
        boolean isPublisher,
        List<String> topics,
        long startSequence,
        long acknowledgedAtStart) {
      this.firm = firm;
      this.isPublisher = isPublisher;
      this.topics = topics;
      this.startSequence = startSequence;
      this.acknowledgedAtStart = acknowledgedAtStart;
    }

    private boolean canRead(Result result) {
      if (result.recipient() != null) {
        return isPublisher || result.recipient().equals(firm);
      }
      return topics == null || (result.topic() != null && topics.contains(result.topic()));
    }
  }

  boolean areFirmsLogged;

  private final FeedChecker checker;
  private final Map<Long, Result> submittedByGatewaySequence = new HashMap<>();
  private final TreeMap<Long, Result> acknowledged = new TreeMap<>();
  private final Map<Long, Long> streamSequences = new HashMap<>();
  private final List<Reading> readings = new ArrayList<>();

  ResultChecker(FeedChecker checker) {
    this.checker = checker;
  }

  void recordSubmission(long gatewaySequence, Result result) {
    submittedByGatewaySequence.put(gatewaySequence, result);
  }

  /** {@code sequence} is 0 for a refusal. */
  void recordOutcome(long gatewaySequence, long sequence) {
    Result result = submittedByGatewaySequence.get(gatewaySequence);
    if (UNKNOWN_FIRM.equals(result.recipient()) != (sequence == 0)) {
      checker.reportViolation(Violation.Kind.WRONG_RESULT, result + " has sequence " + sequence);
    } else if (sequence > 0) {
      acknowledged.put(sequence, result);
    }
  }

  Reading startReading(String firm, boolean isPublisher, List<String> topics, long startSequence) {
    readings.add(
        new Reading(
            firm, isPublisher, topics, startSequence, checker.getLastAcknowledgedSequence()));
    return readings.getLast();
  }

  void recordDelivery(Reading reading, Delivery delivery) {
    BatchView batch = delivery.getBatch();
    byte[] bytes = new byte[batch.getLength()];
    batch.getBuffer().getBytes(batch.getOffset(), bytes);
    String text = new String(bytes, StandardCharsets.ISO_8859_1);
    if (text.contains("secret") || text.contains("firm-")) {
      checker.reportViolation(Violation.Kind.RESULT_LEAKED, "in batch " + batch.getBatchNumber());
    }
    reading.nextSequence = batch.getNextSequence();
    for (ResultCursor cursor = delivery.getResults(); cursor.next(); ) {
      String payload = new String(cursor.copyPayload(), US_ASCII);
      Result expected =
          Result.createResult(Long.parseLong(payload.substring("public ".length()).trim()));
      var actual =
          new Result(
              expected.index(),
              cursor.getTopic(),
              cursor.getRecipient(),
              cursor.isSnapshot(),
              cursor.isSnapshotStart(),
              cursor.isSnapshotEnd());
      String detail = reading.firm + " received " + actual + " at sequence " + cursor.getSequence();
      if (!reading.canRead(expected)) {
        checker.reportViolation(Violation.Kind.RESULT_LEAKED, detail);
      }
      long streamSequence = cursor.getStreamSequence();
      if (!actual.equals(expected)
          || !Arrays.equals(expected.createPayload(), cursor.copyPayload())
          || reading.received.ceilingKey(cursor.getSequence()) != null
          || streamSequences.computeIfAbsent(cursor.getSequence(), _ -> streamSequence)
              != streamSequence) {
        checker.reportViolation(Violation.Kind.WRONG_RESULT, detail);
      }
      reading.received.put(cursor.getSequence(), actual);
    }
  }

  /** Compares every reading with the acknowledgements, and returns the number of results read. */
  long verifyReadings() {
    Map<String, Long> counts = new HashMap<>();
    acknowledged.forEach(
        (sequence, result) -> {
          String stream = result.recipient() == null ? result.topic() : result.recipient();
          long expected = stream == null ? 0 : counts.merge(stream, 1L, Long::sum);
          if (streamSequences.getOrDefault(sequence, expected) != expected) {
            checker.reportViolation(
                Violation.Kind.WRONG_RESULT,
                result + " is not number " + expected + " of its stream");
          }
        });
    readings.forEach(this::verifyReading);
    return readings.stream().mapToLong(reading -> reading.received.size()).sum();
  }

  private void verifyReading(Reading reading) {
    Map<String, Long> starts = new HashMap<>();
    long startSequence = reading.startSequence;
    if (startSequence == ParticipantSettings.LATEST_SNAPSHOT) {
      reading.topics.forEach(topic -> starts.put(topic, verifyTopicStart(reading, topic)));
      startSequence = Collections.min(starts.values());
    }
    for (var entry : acknowledged.headMap(reading.nextSequence).entrySet()) {
      Result result = entry.getValue();
      long start =
          result.recipient() == null
              ? starts.getOrDefault(result.topic(), startSequence)
              : startSequence;
      if (entry.getKey() >= start
          && reading.canRead(result)
          && !result.equals(reading.received.get(entry.getKey()))) {
        checker.reportViolation(
            Violation.Kind.RESULT_MISSING,
            reading.firm + " lacks " + result + " at " + entry.getKey());
      }
    }
  }

  /** Returns the topic's first received sequence number, or the reading's end without one. */
  private long verifyTopicStart(Reading reading, String topic) {
    long actual =
        reading.received.entrySet().stream()
            .filter(entry -> isOfTopic(entry.getValue(), topic))
            .mapToLong(Map.Entry::getKey)
            .findFirst()
            .orElse(reading.nextSequence);
    TreeSet<Long> validStarts = new TreeSet<>();
    long openSequence = 0;
    for (var entry : acknowledged.entrySet()) {
      Result result = entry.getValue();
      if (isOfTopic(result, topic)) {
        if (validStarts.isEmpty()) {
          validStarts.add(entry.getKey());
        }
        openSequence = result.isFirst() ? entry.getKey() : openSequence;
        if (result.isLast() && openSequence != 0) {
          if (entry.getKey() <= reading.acknowledgedAtStart) {
            validStarts.clear();
          }
          validStarts.add(openSequence);
          openSequence = 0;
        }
      }
    }
    boolean isValid =
        actual == reading.nextSequence
            ? validStarts.isEmpty() || validStarts.last() >= actual
            : validStarts.contains(actual);
    if (!isValid && checker.getViolations().isEmpty()) {
      checker.reportViolation(
          Violation.Kind.WRONG_SNAPSHOT,
          topic + " starts at " + actual + ", expected one of " + validStarts);
    }
    return actual;
  }

  private static boolean isOfTopic(Result result, String topic) {
    return result.recipient() == null && topic.equals(result.topic());
  }
}
