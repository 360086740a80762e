# `firm add` blamed a restore during a rolling upgrade

Fixed. Found by an independent model tester of the operator's tools, on real processes.

**Symptom.** Under a leader of 0.4.0, and with one ingress down, `firm add` failed in a cluster that had never been restored. It advised `member remove --force`.

**Cause.** That leader lacks the command that says whether the log has been restored, and the command [assumed that it had](restore-frees-gateway-ids.md).

**Fix.** The command reads that leader's status, which has a `kept_sequence` only after a restore or a forced recovery.

The first fix asked the other replicas instead. With all of them on 0.4.0, a second model tester saw a lost gateway id pass to another firm.

**Test.** `ControlServiceTest.leaderOfRelease040WaitsForStoppedWitnessOnlyAfterRestore` failed first.
