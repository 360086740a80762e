package org.bilbrook.audit;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.agrona.DirectBuffer;
import org.bilbrook.log.LogReader;
import org.bilbrook.log.storage.FileDisk;
import org.bilbrook.log.storage.LogFiles;
import org.bilbrook.log.storage.Snapshot;
import org.bilbrook.protocol.EntryView;
import org.bilbrook.protocol.Limits;
import org.bilbrook.protocol.MessageSchema;
import org.bilbrook.protocol.sbe.control.ConfigurationRecordDecoder;
import org.bilbrook.protocol.sbe.control.MessageHeaderDecoder;
import org.bilbrook.server.node.admin.ConfigurationStore.Document;
import org.bilbrook.server.node.admin.Firm;
import org.bilbrook.server.node.admin.FirmRegistry;
import org.bilbrook.server.node.admin.RegistryCodec;
import org.bilbrook.server.replica.Sequencer;
import org.jspecify.annotations.Nullable;

/** The firm registry in force at a position of a stored log. */
final class RegistryHistory implements AutoCloseable {
  /** For this long after a change, a logged refusal may be due to the previous limit. */
  private static final long MAX_PROPAGATION_DELAY_NS = 1_000_000_000;

  /** A registry, with the proposal time of the earliest entry in which it has been read. */
  private record LoggedRegistry(FirmRegistry registry, long timeNs) {}

  private final Path directory;
  private final LogReader reader;
  private final EntryView entry = new EntryView();
  private final @Nullable Firm[] ownersByGateway = new Firm[Limits.MAX_GATEWAY_COUNT];

  /**
   * Names the firms. It may be from after the current entry, if none precedes that in its segment.
   */
  private FirmRegistry registry = FirmRegistry.NOT_LOADED;

  /** The latest registries from {@link #firstSearchedIndex} to the current entry, by version. */
  private final NavigableMap<Long, LoggedRegistry> precedingRegistries = new TreeMap<>();

  private long firstSearchedIndex;
  private long firstSearchedTimeNs;
  private long currentIndex = Long.MIN_VALUE;

  /** Takes ownership of {@code reader}. */
  RegistryHistory(Path directory, LogReader reader) {
    this.directory = directory;
    this.reader = reader;
  }

  FirmRegistry getRegistry() {
    return registry;
  }

  @Nullable Firm findOwner(int gatewayId) {
    return ownersByGateway[gatewayId];
  }

  /**
   * Returns the lowest limit that an ingress may have applied to a refusal in the current entry, or
   * {@link Firm#NO_RATE_LIMIT} if it is unknown. A rate above any of them is above that one.
   */
  long findRateLimit(String firmName, long proposalTimeNs) {
    long startTimeNs = proposalTimeNs - MAX_PROPAGATION_DELAY_NS;
    while (firstSearchedIndex > reader.getFirstIndex()
        && (precedingRegistries.isEmpty() || firstSearchedTimeNs > startTimeNs)) {
      long lastIndex = firstSearchedIndex - 1;
      firstSearchedIndex -= LogFiles.SEGMENT_LENGTH;
      applyEntries(firstSearchedIndex, lastIndex, lastIndex);
    }
    long minLimit = Firm.NO_RATE_LIMIT;
    for (LoggedRegistry logged : precedingRegistries.descendingMap().values()) {
      Firm firm = logged.registry().findFirm(firmName);
      long limit = firm == null ? Firm.NO_RATE_LIMIT : firm.limits().maxOrdersPerSecond();
      if (limit != Firm.NO_RATE_LIMIT && (minLimit == Firm.NO_RATE_LIMIT || limit < minLimit)) {
        minLimit = limit;
      }
      if (logged.timeNs() <= startTimeNs) {
        return minLimit;
      }
    }
    // The previous registry may be in an unread segment, as release 0.1.0 did not repeat it.
    return firstSearchedIndex > reader.getFirstIndex() ? Firm.NO_RATE_LIMIT : minLimit;
  }

  /**
   * Moves to {@code next}, which is at {@code index} and directly follows {@code previousIndex}.
   */
  void followEntry(long previousIndex, long index, EntryView next) {
    if (previousIndex == currentIndex) {
      applyEntry(next, true);
      currentIndex = index;
    } else {
      moveTo(index);
    }
  }

  /** Reads the segment of {@code index}, near whose start the leader has repeated the registry. */
  void moveTo(long index) {
    registry = FirmRegistry.NOT_LOADED;
    precedingRegistries.clear();
    Arrays.fill(ownersByGateway, null);
    long segmentStart = index - index % LogFiles.SEGMENT_LENGTH;
    firstSearchedIndex = segmentStart;
    firstSearchedTimeNs = Long.MAX_VALUE;
    applyEntries(segmentStart, index, segmentStart + LogCursor.MAX_CONTEXT_DISTANCE);
    // Release 0.1.0 logged the registry only when it changed.
    if (!registry.isLoaded()) {
      LogFiles.SNAPSHOT_NAMES.forEach(this::applySnapshot);
    }
    // A later registry names the same owners, because a gateway id is never reassigned.
    if (!registry.isLoaded()) {
      applyEntries(reader.getFirstIndex(), index, Long.MAX_VALUE);
    }
    currentIndex = index;
  }

  @Override
  public void close() {
    reader.close();
  }

  /**
   * Reads through {@code lastIndex}, and on through {@code maxIndex} while no registry is known.
   */
  private void applyEntries(long firstIndex, long lastIndex, long maxIndex) {
    for (long index = firstIndex;
        LogCursor.readEntry(reader, index, entry)
            && reader.getEntryIndex() <= (registry.isLoaded() ? lastIndex : maxIndex);
        index = reader.getEntryIndex() + 1) {
      firstSearchedTimeNs = Math.min(firstSearchedTimeNs, entry.getProposalTimeNs());
      applyEntry(entry, reader.getEntryIndex() <= lastIndex);
    }
  }

  private void applySnapshot(String name) {
    byte[] content = new FileDisk(directory).readAll(name);
    Snapshot snapshot = content == null ? null : Snapshot.decode(content);
    if (snapshot != null) {
      applyDocument(Sequencer.decodeDocument(snapshot.getState()));
    }
  }

  private void applyEntry(EntryView source, boolean isPreceding) {
    source.visitControlRecords(
        (buffer, offset, length) ->
            applyControlRecord(buffer, offset, length, isPreceding, source.getProposalTimeNs()));
  }

  private void applyControlRecord(
      DirectBuffer buffer, int offset, int length, boolean isPreceding, long timeNs) {
    if (MessageSchema.CONTROL_RECORD.readTemplateId(buffer, offset, length)
        == ConfigurationRecordDecoder.TEMPLATE_ID) {
      var decoder =
          new ConfigurationRecordDecoder()
              .wrapAndApplyHeader(buffer, offset, new MessageHeaderDecoder());
      byte[] content = new byte[decoder.documentLength()];
      decoder.getDocument(content, 0, content.length);
      var document = new Document(decoder.version(), content);
      applyDocument(document);
      if (isPreceding) {
        addPrecedingRegistry(document, timeNs);
      }
    }
  }

  private void addPrecedingRegistry(Document document, long timeNs) {
    LoggedRegistry known = precedingRegistries.get(document.version());
    if (known == null || timeNs < known.timeNs()) {
      precedingRegistries.put(
          document.version(), new LoggedRegistry(RegistryCodec.decodeRegistry(document), timeNs));
    }
    precedingRegistries.descendingMap().values().stream()
        .filter(logged -> logged.timeNs() <= timeNs - MAX_PROPAGATION_DELAY_NS)
        .findFirst()
        .ifPresent(logged -> precedingRegistries.headMap(logged.registry().getVersion()).clear());
  }

  private void applyDocument(Document document) {
    if (document.version() > registry.getVersion()) {
      registry = RegistryCodec.decodeRegistry(document);
      for (Firm firm : registry.getFirms()) {
        firm.gatewayIds().forEach(gatewayId -> ownersByGateway[gatewayId] = firm);
      }
    }
  }
}
