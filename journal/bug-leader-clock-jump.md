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
was delivered 1.45 s before its stated release time.

**Attempt, not kept.** The leader sent a key only once its release time was within `max_release_delay` of a clock that omits unverified gaps. Simulated jumps of 20 ms to 60 s then gave no early delivery.
In a build with other changes, `leaderAcknowledgesNothingByJumpedClock` and two simulation seeds failed, and the cause was not isolated.

**Jumps of under 2 ms** are no gap, and can advance an acknowledgement by their size. The release thread sleeps for up to 1 ms, and a sleep and a jump give the same readings of every local clock.
Only a probe exchange tells them apart, so every acknowledgement would have to wait for one, or for a further 2 ms.
Of 18 simulated jumps of 0.3 to 1.9 ms, 14 advanced an acknowledgement, by up to 0.7 ms. Early deliveries after such a jump were also reported, but these runs showed none.

**Tests.** `LostMarketTimeTest.leaderAcknowledgesNothingByJumpedClock`, `TimeSynchronizerTest.verifiedTimeNeverFollowsOwnJump` and
`nodeWithoutPeersNeedsNoVerification`. `LostMarketTimeTest.nothingPrecedesReleaseTimeFromJumpedClock` and `VerifiedClockTest.omitsJumpBelowTwoMilliseconds` are expected to fail.
