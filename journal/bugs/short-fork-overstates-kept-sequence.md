# Open: `kept_sequence` includes a fork that is shorter than the lost history

Found by a model that fixed [the fork before a lost election](memory-restore-keeps-leadership.md). Shown only in a test, since no virtual machine was available.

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
| That process appends the mark to its log before it resigns | A fork whose leader has lost an election or restarted before a witness connects. It needs a new record, and is the best option left to try |

**Test.** `RolledBackLogTest.keptSequenceExcludesForkThatIsShorterThanLostHistory` is an expected failure.
