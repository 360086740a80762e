package org.bilbrook.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.Callable;
import org.bilbrook.audit.DeliverySummary;
import org.bilbrook.audit.HistorySearch;
import org.bilbrook.server.node.admin.Firm;
import org.bilbrook.server.relay.DeliveryCrashMarker;
import org.bilbrook.server.relay.DeliveryGap;
import org.bilbrook.server.relay.DeliveryRecordReader;
import org.bilbrook.server.relay.DeliveryRecordReader.Event;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Prints who was sent which batch when, from the relays' delivery records. */
@Command(name = "deliveries", description = "Print who was sent which batch when, as CSV.")
final class DeliveriesCommand implements Callable<Integer> {
  @Parameters(paramLabel = "DIRECTORY", arity = "1..*", description = "A relay's data directory.")
  private List<Path> dataDirectories = List.of();

  @Option(names = "--batch", paramLabel = "N", description = "Only this batch number.")
  private @Nullable Long batchNumber;

  @Option(names = "--firm", paramLabel = "ID", description = "Only this id from 'firm list'.")
  private @Nullable Integer firmId;

  @Option(
      names = "--summary",
      description =
          "One row for each firm: its share of first deliveries, its lead and its late share. Name"
              + " the directories of all edge relays.")
  private boolean isSummary;

  @Option(
      names = "--names",
      paramLabel = "SOURCE",
      description = "A log, backup or export that names the firms in records of 0.2.0 and earlier.")
  private @Nullable Path nameSource;

  @Override
  public Integer call() throws IOException {
    checkDirectoriesDiffer();
    var output = new PrintWriter(System.out, false, StandardCharsets.UTF_8);
    if (isSummary) {
      printSummary(output);
    } else {
      printEvents(output);
    }
    if (output.checkError()) {
      throw new IOException("cannot write to standard output, so the CSV is incomplete");
    }
    printCrashes();
    checkGaps();
    return 0;
  }

  /** A directory that is named twice would count twice. */
  private void checkDirectoriesDiffer() throws IOException {
    Set<Path> realPaths = new HashSet<>();
    for (Path directory : dataDirectories) {
      if (Files.exists(directory) && !realPaths.add(directory.toRealPath())) {
        throw new IllegalArgumentException("the directory " + directory + " is named twice");
      }
    }
  }

  private void printCrashes() throws IOException {
    for (Path dataDirectory : dataDirectories) {
      for (DeliveryGap gap :
          DeliveryCrashMarker.listPossibleGaps(DeliveryRecordReader.getDirectory(dataDirectory))) {
        if (batchNumber == null || gap.containsBatch(batchNumber)) {
          System.err.println(
              "bilbrook: the relay of "
                  + dataDirectory
                  + " has crashed, and may have sent batches "
                  + gap.firstBatchNumber()
                  + (gap.lastBatchNumber() == Long.MAX_VALUE
                      ? " and later"
                      : " to " + gap.lastBatchNumber())
                  + " without recording them");
        }
      }
    }
  }

  private void checkGaps() throws IOException {
    List<String> losses = new ArrayList<>();
    for (Path dataDirectory : dataDirectories) {
      for (DeliveryGap gap :
          DeliveryGap.listGaps(DeliveryRecordReader.getDirectory(dataDirectory))) {
        if (batchNumber == null || gap.containsBatch(batchNumber)) {
          losses.add(
              "batches "
                  + gap.firstBatchNumber()
                  + " to "
                  + gap.lastBatchNumber()
                  + " in "
                  + dataDirectory);
        }
      }
    }
    if (!losses.isEmpty()) {
      throw new IOException(
          "the CSV is incomplete, because a full, slow or failing disk lost entries of "
              + String.join("; ", losses));
    }
  }

  private static List<String> readFirmNames(Path source) throws IOException {
    CompletenessCheck completeness = CompletenessCheck.awaitMarker(source);
    return RetainedHistory.readHistory(
        () -> {
          try (var history = new HistorySearch(source)) {
            completeness.checkEnd(
                history.getLastCommittedIndex(),
                history.readNextSequence(),
                "--names may lack firms");
            return history.readFirms().stream().map(Firm::name).toList();
          }
        });
  }

  private void printSummary(PrintWriter output) throws IOException {
    List<String> names = nameSource == null ? List.of() : readFirmNames(nameSource);
    output.println("firm_id,firm,deliveries,first_share,fair_share,mean_lead_ns,late_share");
    for (var row : DeliverySummary.summarizeDeliveries(dataDirectories, batchNumber, names)) {
      if (isFirmSelected(row.firmId())) {
        output.printf(
            Locale.ROOT,
            "%d,%s,%d,%.5f,%.5f,%.0f,%.5f%n",
            row.firmId(),
            formatName(row.firmName()),
            row.deliveryCount(),
            row.firstShare(),
            row.fairShare(),
            row.meanLeadNs(),
            row.lateShare());
      }
    }
  }

  private void printEvents(PrintWriter output) throws IOException {
    output.println(
        "relay,kind,firm_id,first_batch,last_batch,time_ns,release_ns,lag_ns,compensation_ns,firm");
    for (Path dataDirectory : dataDirectories) {
      Path relay = dataDirectory.toAbsolutePath().normalize().getFileName();
      DeliveryRecordReader.readEvents(
          DeliveryRecordReader.getDirectory(dataDirectory),
          event -> {
            if (isFirmSelected(event.firmId()) && isBatchSelected(event)) {
              output.println(relay + "," + formatEvent(event));
            }
          });
    }
  }

  private boolean isFirmSelected(int candidateId) {
    return firmId == null || firmId == candidateId;
  }

  private boolean isBatchSelected(Event event) {
    return batchNumber == null || event.containsBatch(batchNumber);
  }

  private static String formatEvent(Event event) {
    return String.join(
        ",",
        event.kind().name().toLowerCase(Locale.ROOT),
        String.valueOf(event.firmId()),
        String.valueOf(event.firstBatchNumber()),
        String.valueOf(event.lastBatchNumber()),
        String.valueOf(event.timeNs()),
        event.releaseTimeNs() == 0 ? "" : String.valueOf(event.releaseTimeNs()),
        event.kind() == DeliveryRecordReader.Kind.REPLAY ? "" : String.valueOf(event.lagNs()),
        event.releaseTimeNs() == 0 ? "" : String.valueOf(event.pathCompensationNs()),
        formatName(event.firmName()));
  }

  private static String formatName(String name) {
    return name.isEmpty() ? "" : CsvText.quoteText(name);
  }
}
