# `firm add` blamed a restore during a rolling upgrade

Fixed. Found by an independent model tester of the operator's tools, on real processes.

**Symptom.** Under a leader of 0.4.0, and with one ingress down, `firm add` failed in a cluster that had never been restored. It advised `member remove --force`.

**Cause.** That leader cannot say whether the log has been restored, and the command [assumed that it had](restore-frees-gateway-ids.md).

**Fix.** The command then asks the other replicas, and waits for every witness only if one of them knows of a restore.

**Cost.** While no running replica is of 0.5.0, the command does not wait for a stopped witness after a restore, like that of 0.4.0.

**Test.** `ControlServiceTest.leaderOfRelease040WaitsForStoppedWitnessOnlyIfFollowerKnowsOfRestore` failed first.
