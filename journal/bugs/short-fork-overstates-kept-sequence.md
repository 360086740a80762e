# `kept_sequence` included a fork that is shorter than the lost history

Partly fixed. Found by a model that fixed [the fork before a lost election](memory-restore-keeps-leadership.md). Shown only in a test, since no virtual machine was available.

**Symptom.** A leader and a majority resume from snapshots of their memory, and commit two orders. A witness of the longer, lost history then stops the market, as it should.
After the forced recovery `kept_sequence` includes those two orders, although firms know other orders under their numbers. A participant that resumes after a lost batch still ends with `HISTORY_CHANGED`.

**Cause.** The witness's fingerprint is of an index beyond the log's end of that leadership, so no replica can compare it. The lineages equal those after a restore of a backup from that end.
The same holds if the only witness is a receipt from after a lost election, or if over 16 leaderships are lost.

**Attempts.** Keeping the last commit of each leadership fixed the case in which the resumed log reaches that commit. The other options were judged by the cases that they get wrong, and were not built.

| Option | Gets wrong |
|---|---|
| Fingerprints at doubling distances from the witness's last commit | The likeliest case: the lost history has hours, and the fork seconds, so it falls between two of them |
| The same, and keep only what a fingerprint proves | Every ordinary restore would disown up to as many records as it has lost |
| Without a matching fingerprint, keep only the earlier leaderships | Every ordinary restore would disown its last leadership, which can have weeks of orders |
| The leader's process sees a commit of its own leadership beyond its log, and marks the witness's lineage as forked | A leader that resumes alone sees the same and has lost nothing, so the mark would stop a healthy market |
| That process appends the mark to its log before it resigns | It needs a new record, and the resignation would have to wait for the append. It misses a leader that loses an election before a witness connects |

**Fix.** A leader that resigns or is deposed records the end of its log, with its leadership's identifier (`LeadershipEnds`, in the file `leaderships`). No commit of that leadership can lie beyond it, unless the leader had resumed from a snapshot.
If a witness has such a commit and the kept log has none, `kept_sequence` is that leadership's start. `log recover` first passes the recorded ends among the replicas, since any of them can lead next.
The mark never stops the market, and can only lower `kept_sequence`. So it is harmless after a leader has resumed alone, and a replica of 0.4.0 ignores it.

**Cost.** One small file write after each leadership, off the order path, and two more requests in `log recover`.

**Still open.** A leader that is killed records no end, and one that does not answer `log recover`, or whose log is restored from a backup, tells no other replica. The logs and witnesses then equal those after an ordinary
loss of the log's end, which needs the opposite answer. Only the rejected options above cover that case.

**Tests.** In `RolledBackLogTest`: `keptSequenceExcludesForkThatIsShorterThanLostHistory`, `keptSequenceExcludesShortForkAfterItsLeaderHasResignedAndRestarted` and `keptSequenceIncludesRestoredPartOfLeadershipThatHasEnded`.
Also `OperatorProcedureTest.recoveryFirstGivesEveryReplicaTheEndsOfLeaderships`. `keptSequenceExcludesShortForkWhoseLeaderWasKilled` is an expected failure.
`keptSequenceIsEndOfLogThatLacksOnlyLaterCommits` reported a commit that its leader had never proposed, which is this fork. Its leader now proposes that entry, and it expects the same value.
