# A replica with a higher `retention_bytes` stays not ready after damage

Found by an independent model tester of the operator's tools.

**Symptom.** One flipped bit in a segment that the peers had deleted left the replica not ready, which blocks `log replace` and its backup.

**Cause.** No peer can repair the segment, and a replica abandons only its oldest one. Damage made the older segments expire only under `retention_age`.

**First fix.** With an `export_directory`, they expired under `retention_bytes` too, and were exported first. Without one, the same rule
[deleted the only copies](missing-segment-deletes-older-ones.md), and with one, two damaged segments still stopped retention.

**Fix.** With [logged retention](../logged-retention.md), readiness needs no released segment. The replica's copy of the log restarts above the damage, and the older files stay until its limits expire them.

**Test.** The three cases `RetentionFaultTest.replicaWithHigherLimit*`.
