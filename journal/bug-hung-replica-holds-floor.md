# A hung replica's log kept the others from electing

Found by an independent model tester of the log, on real processes.

**Symptom.** One follower's disk hung, and the other two replicas restarted. They elected no leader until the hang ended.

**Cause.** The follower reported its log in memory. Records that were on no disk became the floor, which only the hung
replica reached, and it may not stand.

**Fix.** A replica that does not lead reports only what is durable or known to be committed, since it has confirmed no more.
A leader still reports its memory: it can count a confirmation from a disk that is wiped before its own write completes.
`model/check` plants that mistake as `LEADER_REPORTS_DURABLE`. The fix has no cost.

**Test.** `ElectionLivenessTest.restartedReplicasElectBesideHungDiskWithUnwrittenRecords`.

## Still open

The others still wait if the replica whose disk or sequencer hangs has *durable* records that they lack. They cannot ignore
those, because one of them may have confirmed the records and then been rolled back. A fix needs a way to copy records from
a replica that does not lead. Restarting or repairing the hung replica ends the wait.
`OpenLogBugsTest.restartedReplicasElectBesideHungReplicaWithLongestDurableLog` shows it.
