# Open: an undetected jump of a host's clocks releases a batch early

This is what the fixes for [the leader's jump](leader-clock-jump.md) and for [a shared host](shared-host-jump-releases-early.md) leave.

**Symptom.** A relay's host jumps forward by under 2 ms, or by any amount after 3 s without a time probe. Its participants can read a batch early by up to the jump, but never before its commit.

**Cause.** Such a jump [looks like a sleep of the relay's thread](../../docs/concepts/limits.md#a-forward-jump-of-a-clock-that-times-a-release), after which the keys are due.

**Fix.** None was attempted. Waiting for a time probe after every gap would miss `spread_target` after ordinary stalls.

**Test.** `EarlyKnowledgeTest.jumpOfOneMillisecondDoesNotAdvanceRelease`, an expected failure, with a lead of 960 µs.
