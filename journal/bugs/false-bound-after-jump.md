# A node's bound missed a jump of its clock for up to 250 ms

Fixed. It was first stated as a limit in principle, with durations of 30 and 250 ms. An independent model reviewer rejected them: only the time until the next probe's answer is forced.

**Cause.** The bound came only from `OscillatorTracker`. That sees a jump below the link's delay only in a 100 ms block's minima, and its result waited for the synchronizer's next update.
The node then took the tightest of its paths, so it believed a path that had not yet seen the jump. The reference always claimed a bound of 0.

**Fix.** Safety no longer waits for the estimate. `JumpDetector` compares each exchange with a baseline that is 400 to 800 ms old. A transit below the path's minimum, beyond the noise and drift, is a contradiction.
The node at once adds the largest jump that this exchange allows to its bound, whether it is the reference or not. A later exchange on any link limits that amount, which clears a node whose peer has jumped.
The addition ends when the baseline postdates the jump; the trackers have followed it by then.

| In `TimeSynchronizerTest`, on links of 0.1 to 0.2 ms | Before | After |
|---|---|---|
| Jumps of 60 µs to 50 ms whose bounds hold from 11 ms on, with an excess of at most the jump until then | 7 of 18 | 18 of 18 |
| Jumps that the bound covers when only one peer answers | 0 of 5 | 5 of 5 |

| Option | Result |
|---|---|
| Widen only on the link to the reference | Not built. The reference's own jump would leave its bound at 0 |
| Widen by the amount that the probe was too fast | Not built. That is only a lower limit of the jump, since the probe may also have queued |
| End a contradiction with each new baseline | Failed. That baseline can still precede the jump, so the peer was suspected again, and healthy nodes' bounds rose to 580 µs |
| Answer a contradicting probe immediately | Not built. It would shorten the 10 ms to 5 ms |

**Cost.** If both clocks of a peer's host jump, each linked node's bound is as wide as that jump for about 10 ms. The leader's hold-off stores a deadline, so it uses the bound without the addition.
The node that jumped counts its error twice for up to 800 ms.

**Tests.** `jumpExceedsBoundsByAtMostItsSizeUntilNextProbeIsAnswered`, `answerOnOneLinkWidensBoundByJump` and `jumpOfBothClocksOfPeerWidensOtherBoundsOnlyUntilTheirNextAnswer`.
