package org.bilbrook.server.node.witness;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.agrona.concurrent.NanoClock;
import org.bilbrook.log.storage.ChecksummedFile;
import org.bilbrook.server.node.witness.Lineage.Span;
import org.bilbrook.transport.Disk;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a {@link WitnessStore} across restarts. The node does not depend on the disk: only {@link
 * #syncDisk} uses it, and may fail or hang.
 */
public final class WitnessFile {
  public static final String FILE_NAME = "lineages";

  /** The status section that holds {@link #isLoaded}. 0.4.0 lacks it. */
  public static final String STATUS_SECTION = "is_witness_loaded";

  public static final long SYNC_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final long STALL_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(10);

  private static final Logger LOG = LoggerFactory.getLogger(WitnessFile.class);

  /** The file of 0.3.0: the epoch, index and horizon of each epoch's last commit. */
  private static final String COMMIT_FILE_NAME = "commit";

  /** The site of each epoch, which 0.4.0 cannot read in {@link #FILE_NAME}. */
  private static final String SITES_FILE_NAME = "sites";

  /**
   * A UTF-8 line for each site: its identifier and its replicas' addresses, separated by spaces.
   */
  private static final String ADDRESSES_FILE_NAME = "replicas";

  /** The fingerprints of the lineages, which 0.4.0 cannot read in {@link #FILE_NAME} either. */
  private static final String FINGERPRINTS_FILE_NAME = "fingerprints";

  /** See {@link GatewayOwners#encodeText}. */
  private static final String GATEWAYS_FILE_NAME = "gateways";

  /** See {@link LeadershipPeriods#encodePeriods}. */
  private static final String PERIODS_FILE_NAME = "periods";

  private static final List<String> FILE_NAMES =
      List.of(
          FILE_NAME,
          SITES_FILE_NAME,
          ADDRESSES_FILE_NAME,
          FINGERPRINTS_FILE_NAME,
          GATEWAYS_FILE_NAME,
          PERIODS_FILE_NAME);

  private static final int COMMIT_LENGTH = 3 * Long.BYTES;

  private final WitnessStore store;
  private final Supplier<Disk> diskFactory;
  private final NanoClock clock;
  private List<Lineage> storedLineages = List.of();

  /** Null until the first write, which therefore tests the disk even without a lineage. */
  private byte @Nullable [] storedSites;

  private Map<Long, Set<String>> storedAddresses = Map.of();
  private GatewayOwners storedOwners = GatewayOwners.EMPTY;
  private byte[] storedPeriods = new byte[0];
  private @Nullable Disk disk;
  private boolean hasCommitFile;
  private boolean isFailing;
  private boolean wasDamaged;
  private volatile boolean isLoaded;
  private volatile long expiryTimeNs;

  public WitnessFile(WitnessStore store, Supplier<Disk> diskFactory, NanoClock clock) {
    this.store = store;
    this.diskFactory = diskFactory;
    this.clock = clock;
    expiryTimeNs = clock.nanoTime();
  }

  /** Returns whether the last {@link #syncDisk} has succeeded, and none hangs. Thread-safe. */
  public boolean isCurrent() {
    return clock.nanoTime() - expiryTimeNs < 0;
  }

  /** Returns whether the store has the earlier processes' lineages. Thread-safe. */
  public boolean isLoaded() {
    return isLoaded;
  }

  /** Loads the earlier processes' lineages if that is still due, and stores any change. */
  public void syncDisk() {
    try {
      if (disk == null) {
        disk = diskFactory.get();
        store.addEarlierPeriods(ChecksummedFile.loadBody(disk, PERIODS_FILE_NAME));
        store.addEarlierAddresses(loadAddresses(disk));
        storedOwners = loadOwners(disk);
        store.addEarlierGatewayOwners(storedOwners);
        storedLineages = loadLineages(disk);
        store.addEarlierLineages(storedLineages);
        if (ChecksummedFile.isDamaged(disk, FILE_NAME)) {
          LOG.warn("The file {} in data_directory is damaged, and its commits are lost", FILE_NAME);
          wasDamaged = true;
        }
        isLoaded = !wasDamaged;
        // An unchanged file is not stored again, and may be a copy that was never synced.
        FILE_NAMES.forEach(disk::syncFile);
      }
      List<Lineage> lineages = store.listEvidence();
      Map<Long, Set<String>> addresses = store.copyAddressesBySiteId();
      // A lineage without its site would end the epochs of every site, so the sites come first.
      byte[] sites = LineageCodec.encodeSites(lineages);
      if (!Arrays.equals(sites, storedSites)) {
        ChecksummedFile.storeBody(disk, SITES_FILE_NAME, sites);
        storedSites = sites;
      }
      if (!addresses.equals(storedAddresses)) {
        ChecksummedFile.storeBody(disk, ADDRESSES_FILE_NAME, encodeAddresses(addresses));
        storedAddresses = addresses;
      }
      if (hasCommitFile || !lineages.equals(storedLineages)) {
        // A crash between the two writes leaves the previous lineages, which need theirs.
        List<Lineage> allLineages =
            Stream.concat(lineages.stream(), storedLineages.stream()).toList();
        ChecksummedFile.storeBody(
            disk, FINGERPRINTS_FILE_NAME, LineageCodec.encodeFingerprints(allLineages));
        ChecksummedFile.storeBody(disk, FILE_NAME, LineageCodec.encodeLineages(lineages));
        storedLineages = lineages;
      }
      GatewayOwners owners = store.getGatewayOwners();
      if (!owners.equals(storedOwners)) {
        ChecksummedFile.storeBody(disk, GATEWAYS_FILE_NAME, owners.encodeText());
      }
      storedOwners = owners;
      byte[] periods = store.encodePeriods();
      if (!Arrays.equals(periods, storedPeriods)) {
        ChecksummedFile.storeBody(disk, PERIODS_FILE_NAME, periods);
        storedPeriods = periods;
      }
      if (hasCommitFile) {
        disk.deleteFile(COMMIT_FILE_NAME);
        hasCommitFile = false;
      }
      isFailing = false;
      expiryTimeNs = clock.nanoTime() + STALL_TIMEOUT_NS;
    } catch (RuntimeException e) {
      if (!isFailing) {
        LOG.warn(
            "Cannot keep the last commit in data_directory, so a rollback of every replica may go"
                + " unnoticed: {}",
            e.toString());
      }
      isFailing = true;
      expiryTimeNs = clock.nanoTime();
      disk = null;
    }
  }

  private List<Lineage> loadLineages(Disk source) {
    List<Lineage> lineages =
        LineageCodec.decodeLineages(ChecksummedFile.loadBody(source, FILE_NAME));
    ByteBuffer commits = ChecksummedFile.loadBody(source, COMMIT_FILE_NAME);
    hasCommitFile = commits.hasRemaining();
    while (commits.remaining() >= COMMIT_LENGTH) {
      long epoch = commits.getLong();
      long index = commits.getLong();
      commits.position(commits.position() + Long.BYTES);
      var span = new Span(epoch, Lineage.UNIDENTIFIED_LEADERSHIP_ID, index, Long.MAX_VALUE);
      lineages.add(new Lineage(List.of(), span));
    }
    return LineageCodec.applyFingerprints(
        LineageCodec.applySites(lineages, ChecksummedFile.loadBody(source, SITES_FILE_NAME)),
        ChecksummedFile.loadBody(source, FINGERPRINTS_FILE_NAME));
  }

  private static GatewayOwners loadOwners(Disk source) {
    return GatewayOwners.decodeText(
        UTF_8.decode(ChecksummedFile.loadBody(source, GATEWAYS_FILE_NAME)).toString());
  }

  private static byte[] encodeAddresses(Map<Long, Set<String>> addressesBySiteId) {
    return addressesBySiteId.entrySet().stream()
        .map(it -> it.getKey() + " " + String.join(" ", new TreeSet<>(it.getValue())))
        .collect(Collectors.joining("\n"))
        .getBytes(UTF_8);
  }

  private static Map<Long, Set<String>> loadAddresses(Disk source) {
    String text = UTF_8.decode(ChecksummedFile.loadBody(source, ADDRESSES_FILE_NAME)).toString();
    return text.lines()
        .map(line -> List.of(line.split(" ")))
        .collect(
            Collectors.toMap(
                fields -> Long.valueOf(fields.getFirst()),
                fields -> Set.copyOf(fields.subList(1, fields.size()))));
  }
}
