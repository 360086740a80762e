package org.bilbrook.tools.acceptance;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class ReplicaAuditTest {
  @Test
  void requiresReplicaToHoldEveryAcknowledgedSequence() {
    assertTrue(ReplicaAudit.hasCompleteRange("data holds sequence numbers 1 to 70.", 70));
    assertFalse(ReplicaAudit.hasCompleteRange("data holds sequence numbers 1 to 69.", 70));
    assertFalse(ReplicaAudit.hasCompleteRange("data holds sequence numbers 11 to 70.", 70));
  }
}
