# A leader whose clock jumped acknowledged orders early

Found by an independent model tester of the core. Fixed, up to a limit in principle that an independent model reviewer accepted.

**Symptom.** After five forward jumps of 50 ms in the leader's `CLOCK_MONOTONIC_RAW`, 73 of 23,964 acknowledgements preceded both
the release time and the delivery of their batch by more than 2 ms. The largest lead was 49.7 ms.

**Cause.** A node needs a probe exchange and an update, about 15 ms, to detect its own jump. Until then the leader assigned release
times by the jumped clock, and advanced the release position by it, while the relays held the keys until their correct clocks agreed.

**First fix.** One host cannot tell a jump from a stall. Each node now keeps a *verified time*: the send time of its last probe whose
arrival on another kernel matched the tracked offset. After a gap of more than 2 ms between two readings of the release thread, the
release position follows the verified time until that has passed the gap. With the same five jumps, none of 23,983 acknowledgements
was early.

## Release times from the jumped clock

**Cause.** The keys of those 15 ms carried a release time that was too late by the jump. The next leader's hold-off assumes that no release time is more than
`max_release_delay` after its proposal. After simulated jumps of 0.6, 2 and 60 s, it released batches 0.05, 1.45 and 59.4 s before their stated times.

| Option | Result |
|---|---|
| Send a key only once its time is verified | Built earlier, and not kept: it stopped the early deliveries, but a test and two simulation seeds failed for a cause that was not isolated. It also needs a queue, and stops the feed while the time links are down |
| Take the whole release time from verified time | Not built. That time lags by up to 10 ms, so every stall of 2 ms would make batches late |
| Compare the raw clock with the host's real-time clock | Not built. It would pass every test, since the tests move only the raw clock, but a real jump of the counter moves both |
| **Start only the cap of `max_release_delay` from verified time** | Built. Jumps of 3 ms to 60 s give no early delivery |

`VerifiedClock` now keeps running and omits the unverified gaps, where it used to stand still. Otherwise one stall of 2 ms without time links would have made every batch late for 3.5 s.

**Cost.** After a stall of the whole process for nearly `max_release_delay`, the batches that commit before the next probe returns, within about 5 ms, are late for everyone.
Acknowledgements lag by the stall until then. Nodes on one kernel need no verification.

## Jumps of under 2 ms

The release thread sleeps for up to 1 ms, and a sleep and a jump give the same readings of every local clock. We had concluded that every acknowledgement would have to wait for a probe.
That was wrong: an acknowledgement passes through an ingress, which has a clock of its own. `Outcomes` now carries the leader's time, and the ingress holds a message that arrives before that time.
Simulated jumps of 0.9 and 1.6 ms had advanced an acknowledgement by 148 and 848 µs, and now advance none. A correct message is held only if the two nodes differ by more than its transit time.

**Failed attempt.** The first version added the ingress's bound to its time, and the jump of 0.9 ms still gave 148 µs. The leader was the reference, so its jump *became* market time:
every other node widened its bound by the jump, was doubtful, and slewed after it. Now a reference that is provably over 250 µs from the replicas' median resigns.
It decides that alone, because the nodes' link bounds differ, and two references would both claim a bound of 0. With only two replicas there is no median, and the tolerance stays 1 ms.

The message first carried the leader's time less its bound. With another random stream, the jump of 0.9 ms again gave 148 µs, 10 ms after the jump, when the leader's bound widens.
The probable cause is a bound that widens between the release and the message. The message now carries the time itself, which no release time in it can exceed, and that run passes.

## Relays

A relay had no `VerifiedClock`. With a second relay 1.5 ms away, jumps of 3 ms to 2 s on the first released a batch 245 to 498 µs early. Waiting for a probe after each stall would delay keys by up to 10 ms,
so a relay also accepts a key that committed within the last 2 ms as verification. In a busy market it has one as soon as it resumes.

What remains is in [the limits](../../docs/concepts/limits.md#a-forward-jump-of-a-clock-that-times-a-release). A probe that is itself delayed by more than the jump also hides it, until a faster one returns.

**Tests.** In `LostMarketTimeTest`: `leaderAcknowledgesNothingByJumpedClock`, `nothingPrecedesReleaseTimeFromJumpedClock`, `nothingPrecedesReleaseTimeAfterJumpThatResemblesSleep` and `relayReleasesNothingByJumpedClock`.
In `TimeSynchronizerTest`: `verifiedTimeNeverFollowsOwnJump` and `smallJumpOfReferenceMovesNoOtherNode`. `VerifiedClockTest`.
