package org.bilbrook.audit;

import java.nio.file.Path;
import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.bilbrook.log.LogReader;
import org.bilbrook.log.archive.BatchArchive;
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
  private final Path directory;
  private final LogReader reader;
  private final EntryView entry = new EntryView();
  private final @Nullable Firm[] ownersByGateway = new Firm[Limits.MAX_GATEWAY_COUNT];

  /**
   * Names the firms. It may be from after the current entry, if none precedes that in its segment.
   */
  private FirmRegistry registry = FirmRegistry.NOT_LOADED;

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
   * Moves to {@code next}, which is at {@code index} and directly follows {@code previousIndex}.
   */
  void followEntry(long previousIndex, long index, EntryView next) {
    if (previousIndex == currentIndex) {
      applyEntry(next);
      currentIndex = index;
    } else {
      moveTo(index);
    }
  }

  /** Reads the segment of {@code index}, near whose start the leader has repeated the registry. */
  void moveTo(long index) {
    registry = FirmRegistry.NOT_LOADED;
    Arrays.fill(ownersByGateway, null);
    long segmentStart = index - index % LogFiles.SEGMENT_LENGTH;
    applyEntries(segmentStart, index, segmentStart + BatchArchive.MAX_CONTEXT_DISTANCE);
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
      applyEntry(entry);
    }
  }

  private void applySnapshot(String name) {
    byte[] content = new FileDisk(directory).readAll(name);
    Snapshot snapshot = content == null ? null : Snapshot.decode(content);
    if (snapshot != null) {
      applyDocument(Sequencer.decodeDocument(snapshot.getState()));
    }
  }

  private void applyEntry(EntryView source) {
    source.visitControlRecords(this::applyControlRecord);
  }

  private void applyControlRecord(DirectBuffer buffer, int offset, int length) {
    if (MessageSchema.CONTROL_RECORD.readTemplateId(buffer, offset, length)
        == ConfigurationRecordDecoder.TEMPLATE_ID) {
      var decoder =
          new ConfigurationRecordDecoder()
              .wrapAndApplyHeader(buffer, offset, new MessageHeaderDecoder());
      byte[] content = new byte[decoder.documentLength()];
      decoder.getDocument(content, 0, content.length);
      applyDocument(new Document(decoder.version(), content));
    }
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
