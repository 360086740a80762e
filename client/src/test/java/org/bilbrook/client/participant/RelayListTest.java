package org.bilbrook.client.participant;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.bilbrook.client.Endpoint;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RelayListTest {
  private final List<Endpoint> endpoints = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void backupsAlternateBetweenNodesAndCoverEveryWorker(int lastWorkerCount) {
    addRelay("relay-1", 4);
    addRelay("relay-2", 4);
    addRelay("relay-3", lastWorkerCount);
    var relays = new RelayList(endpoints);

    Set<Endpoint> backups = new HashSet<>();
    for (int index = 0; index < 8; index++) {
      Endpoint backup = relays.selectBackup(relays.getPreferred());
      assertEquals("relay-" + (2 + index % 2), backup.node());
      backups.add(backup);
    }

    assertEquals(4 + lastWorkerCount, backups.size());
  }

  @Test
  void discoveredHostPrecedesSecondWorkerOfFormerHost() {
    addRelay("relay-1", 4);
    addRelay("relay-2", 4);
    var relays = new RelayList(endpoints);
    relays.addDiscovered("relay-2 zone 127.0.0.2 1");

    assertEquals("127.0.0.1", relays.selectBackup(relays.getPreferred()).host());
    assertEquals("127.0.0.2", relays.selectBackup(relays.getPreferred()).host());
  }

  @Test
  void fullWorkerIsFollowedByEachOtherWorkerOfItsNodeOnce() {
    addRelay("relay-1", 1);
    addRelay("relay-2", 3);
    addRelay("relay-3", 1);
    var relays = new RelayList(endpoints);

    for (int index = 0; index < 12; index++) {
      Endpoint backup = relays.selectBackup(relays.getPreferred());
      assertEquals(endpoints.get(1 + index % 4), backup);
      relays.recordFullWorker(backup);
    }
  }

  private void addRelay(String node, int workerCount) {
    for (int port = 1; port <= workerCount; port++) {
      endpoints.add(new Endpoint(node, "zone", "127.0.0.1", port));
    }
  }
}
