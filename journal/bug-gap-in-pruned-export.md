# A returning replica exports segments that the operator has removed

Found by an independent model tester of the operator's tools. The behaviour is kept, and the runbook now describes it.

**Symptom.** After the oldest segments of a shared export were removed, a replica that had been down exported some of them again. `verify` and
`orders` then reported the gap, and exited with 2.

**Why it stays.** The replica cannot tell a segment that was removed from one that nobody exported, and must not delete the only copy. The report is
true, names the files, and ends when they are removed again.
