package org.bilbrook.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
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

  @Override
  public Integer call() throws IOException {
    var output = new PrintWriter(System.out, false, StandardCharsets.UTF_8);
    output.println(
        "relay,kind,firm_id,first_batch,last_batch,time_ns,release_ns,lag_ns,compensation_ns");
    for (Path dataDirectory : dataDirectories) {
      Path relay = dataDirectory.toAbsolutePath().normalize().getFileName();
      DeliveryRecordReader.readEvents(
          DeliveryRecordReader.getDirectory(dataDirectory),
          event -> {
            if (isSelected(event)) {
              output.println(relay + "," + formatEvent(event));
            }
          });
    }
    output.flush();
    return 0;
  }

  private boolean isSelected(Event event) {
    return (firmId == null || firmId == event.firmId())
        && (batchNumber == null
            || (event.firstBatchNumber() <= batchNumber && batchNumber <= event.lastBatchNumber()));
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
        event.releaseTimeNs() == 0 ? "" : String.valueOf(event.pathCompensationNs()));
  }
}
