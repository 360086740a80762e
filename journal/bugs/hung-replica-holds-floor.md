# A hung replica's log kept the others from electing

Found by an independent model tester of the log, on real processes.

**Symptom.** One follower's disk hung, and the other two replicas restarted. They elected no leader until the hang ended.

**Cause.** The follower reported its log in memory. Records that were on no disk became the floor, which only the hung
replica reached, and it may not stand.

**Fix.** A replica that does not lead reports only what is durable or known to be committed, since it has confirmed no more.
A leader still reports its memory: it can count a confirmation from a disk that is wiped before its own write completes.
`model/check` plants that mistake as `LEADER_REPORTS_DURABLE`. The fix has no cost.

**Test.** `ElectionLivenessTest.restartedReplicasElectBesideHungDiskWithUnwrittenRecords`.

## Durable records on the hung replica

The others still waited if the replica whose disk or sequencer hung had *durable* records that they lacked. They cannot ignore
those, because one of them may have confirmed the records and then been rolled back.

**Fix.** A replica that has had no leader for three election timeouts asks each replica that reports a better log for it
(`Forwarder`). The source answers from memory, with records or its snapshot, and only if it has no leader either. It offers
what it reports, so a suspended replica offers only commits. The receiver drops what conflicts, and confirms the copy to nobody.

**Why it is safe.** The better log is a prefix of the log of the leader of its last term. That leader held every commit in
which the receiver can have counted, since the receiver has no record of a later term. Spin found no violation in any
configuration of `model/check` with `FORWARDING=1`; the largest had five replicas and 15,636,961 states. It catches the copy of
a log that is not better (`FORWARD_OLDER_LOG`). `LogSimulationTest` passed 2,500 seeds each for three and five replicas with the
wait set to zero, and 2,500 others with the wait as it is.

**Cost.** Three new log messages. The election takes three election timeouts longer than usual, plus one round trip for each
256 KiB. A follower whose sequencer hangs confirms only until its 128 MiB of memory are full, as before.

**Test.** `ForwardingTest`. In one run on real processes, trading resumed 2.4 s after the two replicas were started; 0.2.0 did
not trade within 40 s.
