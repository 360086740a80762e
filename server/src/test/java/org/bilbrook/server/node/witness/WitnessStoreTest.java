package org.bilbrook.server.node.witness;

import static org.bilbrook.server.StoredFixture.EPOCH_0_3_0;
import static org.bilbrook.server.StoredFixture.RELEASE_0_3_0;
import static org.bilbrook.server.node.witness.WitnessStore.ReceiptVerdict.CONSISTENT;
import static org.bilbrook.server.node.witness.WitnessStore.ReceiptVerdict.CONTRADICTING;
import static org.bilbrook.server.node.witness.WitnessStore.ReceiptVerdict.UNDECIDED;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.bilbrook.log.storage.FileDisk;
import org.bilbrook.log.storage.LogFiles;
import org.bilbrook.server.node.witness.WitnessStore.ReceiptVerdict;
import org.bilbrook.transport.MemoryDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WitnessStoreTest {
  private static final Lineage COPIED = Lineage.EMPTY.withLeadership(1, 5).withEnd(100, 3);
  private static final Lineage LOST = COPIED.withEnd(200, 9);
  private static final Lineage ROLLED_BACK = COPIED.withLeadership(1, 6).withEnd(300, 20);
  private static final Lineage RESTORED = COPIED.withLeadership(2, 7).withEnd(150, 3);

  private final WitnessStore store = new WitnessStore();

  @Test
  void rolledBackLeaderDoesNotReplaceLostCommit() {
    List.of(COPIED, LOST, COPIED, ROLLED_BACK).forEach(store::recordCommit);

    assertEquals(List.of(LOST, ROLLED_BACK), store.getLineages());
    assertEquals(2, store.getAdditionCount());
  }

  @Test
  void reportedCommitIsKeptUntilLeaderHasContinued() {
    Lineage reported = COPIED.withFingerprint(7);
    store.recordCommit(reported);
    store.createReport("replica-1:1");

    for (int count = 1; count <= RetainedCommits.RETENTION_COMMIT_COUNT; count++) {
      assertEquals(reported, store.listEvidence().getFirst());
      store.recordCommit(COPIED.withEnd(100 + count, 3).withFingerprint(100 + count));
    }

    assertEquals(store.getLineages(), store.listEvidence());
  }

  @Test
  void lastCommitOfEarlierLeadershipOutlastsReportsAndRestart(@TempDir Path directory) {
    Lineage earlier = COPIED.withFingerprint(7);
    var previous = new WitnessStore();
    previous.recordCommit(earlier);
    previous.recordCommit(ROLLED_BACK.withFingerprint(8));
    new WitnessFile(previous, () -> new FileDisk(directory), () -> 0).syncDisk();
    new WitnessFile(store, () -> new FileDisk(directory), () -> 0).syncDisk();

    store.createReport("replica-1:1");
    for (int count = 1; count <= RetainedCommits.RETENTION_COMMIT_COUNT; count++) {
      store.recordCommit(ROLLED_BACK.withEnd(300 + count, 20).withFingerprint(100 + count));
    }

    assertEquals(List.of(earlier, store.getLineages().getLast()), store.listEvidence());
  }

  /** The first process saw commits from 1,000 to 2,000 s, and the second one from 3,000 s. */
  @ParameterizedTest
  @CsvSource({"1030, CONTRADICTING", "1500, CONSISTENT", "2500, CONTRADICTING", "3500, CONSISTENT"})
  void receiptOfCopyIsIgnoredIfEarlierProcessSawLeaderAtItsTime(
      long issueTimeS, ReceiptVerdict expectedVerdict, @TempDir Path directory) {
    Lineage backup = COPIED.withSiteId(9);
    var previous = new WitnessStore();
    previous.recordCommit(backup.withEnd(1000, 5), 1_000_000);
    previous.recordCommit(backup.withEnd(2000, 5), 2_000_000);
    new WitnessFile(previous, () -> new FileDisk(directory), () -> 0).syncDisk();
    new WitnessFile(store, () -> new FileDisk(directory), () -> 0).syncDisk();
    store.recordCommit(backup.withEnd(3000, 5), 3_000_000);

    var receipt = new Receipt(backup.withLeadership(77, 88), issueTimeS * 1000);

    assertEquals(expectedVerdict, store.recordReceipt(receipt));
  }

  @Test
  void coveredReceiptIsReportedOnlyIfItsFingerprintIsNew() {
    store.recordCommit(COPIED.withFingerprint(7));
    store.recordCommit(LOST.withFingerprint(8));
    int additionCount = store.getAdditionCount();

    Stream.of(7, 9, 9)
        .map(COPIED::withFingerprint)
        .forEach(it -> store.recordReceipt(new Receipt(it, 0)));

    assertEquals(additionCount + 1, store.getAdditionCount());
    assertEquals(List.of(COPIED.withFingerprint(9), LOST.withFingerprint(8)), store.listEvidence());
  }

  @Test
  void gatewayOwnersOutlastRestartAndShorterRegistry(@TempDir Path directory) {
    store.recordGatewayOwners(Map.of(0, "acme", 1, "beta"));
    new WitnessFile(store, () -> FileDisk.createDirectory(directory), () -> 0).syncDisk();
    var restarted = new WitnessStore();

    restarted.recordGatewayOwners(Map.of(0, "gamma"));
    new WitnessFile(restarted, () -> FileDisk.createDirectory(directory), () -> 0).syncDisk();

    assertEquals(Map.of(0, "gamma", 1, "beta"), restarted.getGatewayOwners().firmsByGatewayId());
  }

  @Test
  void answersOfOtherWitnessesOutlastRestartButNotEpoch() {
    var disk = new MemoryDisk(new Random(0), () -> 0);
    store.addGatewayOwners(new GatewayOwners(Map.of(0, "acme"), 1, Set.of("relay-1")));
    store.addGatewayOwners(new GatewayOwners(Map.of(1, ""), 2, Set.of("relay-2")));
    store.addGatewayOwners(new GatewayOwners(Map.of(), 2, Set.of("relay-3")));
    new WitnessFile(store, () -> disk, () -> 0).syncDisk();
    var restarted = new WitnessStore();

    restarted.recordGatewayOwners(Map.of(2, "beta"));
    new WitnessFile(restarted, () -> disk, () -> 0).syncDisk();

    assertEquals(
        new GatewayOwners(Map.of(0, "acme", 1, "", 2, "beta"), 2, Set.of("relay-2", "relay-3")),
        restarted.getLoadedGatewayOwners());
  }

  @Test
  void copiedFilesAreDurableOnceTheyAreLoaded() {
    var disk = new MemoryDisk(new Random(0), () -> 0);
    store.recordCommit(LOST);
    store.recordGatewayOwners(Map.of(0, "acme"));
    new WitnessFile(store, () -> disk, () -> 0).syncDisk();
    disk.visitNames(name -> disk.copyUnsyncedFile(name, disk.readAll(name)));
    new WitnessFile(new WitnessStore(), () -> disk, () -> 0).syncDisk();
    var restarted = new WitnessStore();

    disk.cutPower();
    new WitnessFile(restarted, () -> disk, () -> 0).syncDisk();

    assertEquals(List.of(LOST), restarted.getLineages());
    assertEquals(Map.of(0, "acme"), restarted.getGatewayOwners().firmsByGatewayId());
  }

  @Test
  void keepsOrderOfEpochsWhenEarlierOneReturnsOrFileLoadsLate() {
    store.recordCommit(ROLLED_BACK);
    store.addEarlierLineages(List.of(COPIED, RESTORED));
    store.recordCommit(ROLLED_BACK.withEnd(400, 30));

    assertEquals(List.of(ROLLED_BACK.withEnd(400, 30), RESTORED), store.getLineages());
  }

  @Test
  void receiptAheadOfNodeIsEvidenceOnlyOnceLeaderContradictsIt() {
    assertEquals(UNDECIDED, store.recordReceipt(new Receipt(LOST, 0)));
    store.recordCommit(COPIED);
    assertEquals(UNDECIDED, store.recordReceipt(new Receipt(LOST, 0)));
    assertEquals(List.of(COPIED), store.getLineages());

    store.recordCommit(ROLLED_BACK);

    assertEquals(List.of(ROLLED_BACK, LOST), store.getLineages());
    assertEquals(CONTRADICTING, store.recordReceipt(new Receipt(LOST, 0)));
  }

  @Test
  void receiptThatStaysAheadOfItsOwnLeadershipIsReported() {
    store.recordCommit(COPIED);
    store.recordReceipt(new Receipt(LOST, 0));
    int additionCount = store.getAdditionCount();

    for (int index = 101; index <= 103; index++) {
      assertEquals(additionCount, store.getAdditionCount());
      store.recordCommit(COPIED.withEnd(index, 3));
    }

    assertEquals(List.of(LOST), store.getLineages());
    assertTrue(store.getAdditionCount() > additionCount);
  }

  @Test
  void keepsSitesAndAddressesAcrossRestart(@TempDir Path directory) {
    var previous = new WitnessStore();
    previous.recordCommit(COPIED.withSiteId(11));
    previous.setReplicaAddresses(11, Set.of("a:1", "b:1"));
    new WitnessFile(previous, () -> new FileDisk(directory), () -> 0).syncDisk();

    new WitnessFile(store, () -> new FileDisk(directory), () -> 0).syncDisk();

    assertEquals(List.of(COPIED.withSiteId(11)), store.getLineages());
    assertEquals(11, store.selectSiteId(RESTORED.withSiteId(12), Set.of("b:1", "c:1")));
    assertEquals(12, store.selectSiteId(RESTORED.withSiteId(12), Set.of("c:1")));
  }

  /** The second process follows the rolled-back epoch before it has read its files. */
  @Test
  void reportsSiteAsReceiversOnlyToAddressesAtWhichItRan(@TempDir Path directory) {
    var previous = new WitnessStore();
    previous.recordCommit(COPIED.withSiteId(11));
    previous.setReplicaAddresses(12, Set.of("a:1", "b:1"));
    previous.recordCommit(RESTORED.withSiteId(12));
    new WitnessFile(previous, () -> new FileDisk(directory), () -> 0).syncDisk();
    store.setReplicaAddresses(11, Set.of("a:1", "b:1"));
    store.recordCommit(COPIED.withSiteId(11));

    new WitnessFile(store, () -> new FileDisk(directory), () -> 0).syncDisk();

    assertEquals(Lineage.RECEIVER_SITE_ID, store.createReport("b:1").getLast().siteId());
    assertEquals(
        List.of(COPIED.withSiteId(11), RESTORED.withSiteId(12)), store.createReport("c:1"));
  }

  @Test
  void fileIsCurrentOnlyAfterRecentSuccessfulSync() {
    var disk = new MemoryDisk(new Random(0), () -> 0);
    var timeNs = new AtomicLong();
    var file = new WitnessFile(store, () -> disk, timeNs::get);
    assertFalse(file.isCurrent());
    file.syncDisk();
    assertTrue(file.isCurrent());

    disk.setFailing(true);
    store.recordCommit(COPIED);
    file.syncDisk();
    assertFalse(file.isCurrent());
    disk.setFailing(false);
    file.syncDisk();
    assertTrue(file.isCurrent());

    // A hung disk blocks the next call.
    timeNs.set(TimeUnit.SECONDS.toNanos(11));
    assertFalse(file.isCurrent());
  }

  /** The node first hears a leader that was paused during the forced recovery. */
  @Test
  void receiptOfAbandonedEpochDoesNotEndCurrentEpoch() {
    Lineage recovered = COPIED.withLeadership(3, 8).withEnd(150, 3);
    store.addEarlierLineages(List.of(COPIED, recovered));
    store.recordCommit(COPIED);

    store.recordReceipt(new Receipt(RESTORED, 0));

    assertEquals(recovered, store.getLineages().getLast());
  }

  @Test
  void noReceiptOfIntactHistoryContradictsItHoweverOld() {
    List<Lineage> receipts = new ArrayList<>();
    Lineage lineage = COPIED;
    for (int count = 1; count <= Lineage.MAX_SPAN_COUNT + 100; count++) {
      lineage = lineage.withLeadership(1, 100 + count).withEnd(100 + 10L * count, 3 + count);
      receipts.add(lineage.createSummary());
    }
    store.recordCommit(lineage);

    receipts.forEach(
        receipt -> assertEquals(CONSISTENT, store.recordReceipt(new Receipt(receipt, 0))));

    assertEquals(List.of(lineage), store.getLineages());
  }

  @Test
  void convertsCommitFileOfRelease030(@TempDir Path directory) throws IOException {
    Path file = Files.copy(RELEASE_0_3_0.resolve("ingress/commit"), directory.resolve("commit"));

    new WitnessFile(new WitnessStore(), () -> new FileDisk(directory), () -> 0).syncDisk();
    new WitnessFile(store, () -> new FileDisk(directory), () -> 0).syncDisk();

    assertFalse(Files.exists(file));
    assertEquals(2, store.getLineages().size());
    assertEquals(EPOCH_0_3_0, store.getLineages().getLast().getEpoch());
    assertTrue(store.getLineages().getLast().getLastIndex() > LogFiles.SEGMENT_LENGTH);
  }

  @Test
  void damagedFileDoesNotCountAsLoadedAlthoughMissingOneDoes(@TempDir Path directory)
      throws IOException {
    var missing = new WitnessFile(new WitnessStore(), () -> new FileDisk(directory), () -> 0);
    missing.syncDisk();
    Files.write(directory.resolve(WitnessFile.FILE_NAME), new byte[64]);
    var damaged = new WitnessFile(store, () -> new FileDisk(directory), () -> 0);

    damaged.syncDisk();

    assertTrue(missing.isLoaded());
    assertTrue(damaged.isCurrent());
    assertFalse(damaged.isLoaded());
  }

  @Test
  void keepsLast16Epochs() {
    for (long epoch = 1; epoch <= 20; epoch++) {
      store.recordCommit(COPIED.withLeadership(epoch, 100 + epoch));
    }

    assertEquals(16, store.getLineages().size());
    assertEquals(5, store.getLineages().getFirst().getEpoch());
  }
}
