# A leader whose clock jumped acknowledged orders early

Found by an independent model tester of the core. Partly fixed.

**Symptom.** After five forward jumps of 50 ms in the leader's `CLOCK_MONOTONIC_RAW`, 73 of 23,964 acknowledgements preceded both
the release time and the delivery of their batch by more than 2 ms. The largest lead was 49.7 ms.

**Cause.** A node needs a probe exchange and an update, about 15 ms, to detect its own jump. Until then the leader assigned release
times by the jumped clock, and advanced the release position by it, while the relays held the keys until their correct clocks agreed.

**Fix.** One host cannot tell a jump from a stall. Each node now keeps a *verified time*: the send time of its last probe whose
arrival on another kernel matched the tracked offset. After a gap of more than 2 ms between two readings of the release thread, the
release position follows the verified time until that has passed the gap. With the same five jumps, none of 23,983 acknowledgements
was early.

**Cost.** After such a stall, acknowledgements wait for up to two probe intervals, 10 ms, and a round trip. Keys do not wait. A leader
that loses all its time links to other hosts can hold acknowledgements for 3.5 s, and then trusts its own clock. Nodes on one kernel
need no verification.

**Open.** The keys of those 15 ms still carry a release time that is too late by the jump. The next leader releases these batches, to
all firms alike, when its hold-off ends. In the simulation, jumps of 20 to 500 ms gave no early delivery. After a jump of 2 s, a batch
was delivered 1.45 s before its stated release time. Withholding keys until the time is verified was not tried: it would add up to
10 ms to the feed after every stall, and make more batches late for everyone. A jump of less than 2 ms is no gap, and can still
advance an acknowledgement by its size.

**Tests.** `LostMarketTimeTest.leaderAcknowledgesNothingByJumpedClock`, `TimeSynchronizerTest.verifiedTimeNeverFollowsOwnJump` and
`nodeWithoutPeersNeedsNoVerification`. `LostMarketTimeTest.nothingPrecedesReleaseTimeFromJumpedClock` is expected to fail.
