# A drill's `log recover` advised moving a live replica's log aside

Fixed in part. Found by an independent model tester of [the other commands' fix](drill-command-reaches-live-leader.md), on real processes.

**Symptom.** The drill's cluster file still had a live follower's address. `log recover` listed that replica, refused because the epochs differed, and advised moving its log aside. With the live leader's address, it said that the drill needed no recovery.

**Cause.** It refused only for a replica that led, and took that one for the leader of the file's cluster.

**Fix.** It refuses if any replica has a leader, as the replicas themselves do. If the search for the leader has not accepted one, the error names the replica whose address may be the original's.

| Option | Verdict |
|---|---|
| Count a replica that fails the rules for copies as unreachable, as `log scrub` does | A surviving replica with an outdated file can fail them too, and the recovery would discard the longest log |
| Refuse for such a replica | That survivor would block the recovery until it had restarted |
| **Refuse for a replica that has a leader** | No replica of a cluster that needs a recovery has one |

**Open.** While the live cluster has no leader either, its replica looks like such a survivor, and is listed with the others, under the same advice. No test shows this.

**Test.** `LeaderSearchTest.recoveryOfDrillNamesAddressOfLiveReplica` failed first, in all four cases. It replaces an expected failure that asserted the first option.
