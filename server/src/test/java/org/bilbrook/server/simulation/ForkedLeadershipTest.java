package org.bilbrook.server.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.server.node.witness.Lineage;
import org.bilbrook.server.node.witness.Receipt;
import org.bilbrook.server.node.witness.ReceiptKey;
import org.bilbrook.server.node.witness.WitnessFile;
import org.bilbrook.server.node.witness.WitnessStore;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A witness presents a commit of the current leadership that the log has outgrown. That of a leader
 * before it resumed from a memory snapshot has another fingerprint, and usually another index.
 */
class ForkedLeadershipTest {
  private ScriptedRun run;
  private ServiceHost ingress;
  private Lineage commit;

  @BeforeEach
  void recordCommit(@TempDir Path directory) throws IOException {
    run = new ScriptedRun(directory);
    ingress =
        run.cluster.services.stream()
            .filter(it -> it.config.role() == NodeRole.INGRESS)
            .findFirst()
            .orElseThrow();
    run.runForMs(200);
    commit = ingress.getContext().getWitnessStore().getLineages().getLast();
    assertTrue(commit.hasFingerprint());
    ingress.crash();
    run.runForMs(1000);
  }

  @ParameterizedTest
  @CsvSource({"0, 0, false", "2, 0, true", "0, -1, true"})
  void storedCommitRevealsFork(long fingerprintMask, int indexOffset, boolean isLost) {
    var store = new WitnessStore();
    store.recordCommit(changeCommit(fingerprintMask, indexOffset));
    ingress.dataDisk.deleteFile(WitnessFile.FILE_NAME);
    new WitnessFile(store, () -> ingress.dataDisk, () -> 0).syncDisk();

    ingress.start();
    run.runForMs(2000);

    assertLoss(isLost);
    run.cluster.services.forEach(SimulatedHost::crash);
    run.cluster.services.forEach(SimulatedHost::start);
    run.runForMs(8000);
    assertLoss(isLost);
  }

  @ParameterizedTest
  @CsvSource({"0, false", "2, true"})
  void receiptRevealsFork(long fingerprintMask, boolean isLost) {
    run.runForMs(1000);
    ingress.dataDisk.deleteFile(WitnessFile.FILE_NAME);
    ingress.start();
    run.runForMs(2000);
    var key = new ReceiptKey(new byte[ReceiptKey.LENGTH], 1);
    Receipt receipt =
        key.openReceipt(key.createReceipt(new Receipt(changeCommit(fingerprintMask, 0), 0)));

    ingress.getContext().getWitnessStore().recordReceipt(receipt);
    run.runForMs(1000);

    assertLoss(isLost);
  }

  private Lineage changeCommit(long fingerprintMask, int indexOffset) {
    return commit
        .withEnd(commit.getLastIndex() + indexOffset, commit.lastSpan().nextSequence())
        .withFingerprint(commit.fingerprint() ^ fingerprintMask);
  }

  private void assertLoss(boolean isLost) {
    List<ReplicaHost> replicas = run.cluster.replicas;
    assertEquals(isLost, replicas.stream().anyMatch(it -> it.log.getLog().isCommitLost()));
    assertEquals(isLost, replicas.stream().noneMatch(ReplicaHost::isLeader));
  }
}
