# An early confirmation reset a gateway's sequence numbers

Found by an independent model tester. A modified client reconnected and confirmed five orders that were only queued. After a restart of the replicas its gateway started at number 1 again.

**Cause.** A worker must accept any confirmation below the logon's next number, because the client may have those outcomes from its previous session. The leader logged it unchanged, so the gateway's
last block confirmed itself. A snapshot omits confirmed blocks, and derives the next number from the last one.

**Fix.** The leader ignores the part of a confirmation that has no outcome. A replica also keeps the last block whatever it says, which covers the entries of a 0.4.0 leader.

**Cost.** None. A snapshot that 0.4.0 has already written without the block is not repaired.

**Test.** `QueuedOrderTest.confirmationOfQueuedOrdersHasNoEffect` and `OutcomeStoreTest.keepsLastBlockThatConfirmsItself`. `SystemSimulationTest.keepsPromisesToIdleAndClosingGateways` found it in 16 of 60 seeds.
