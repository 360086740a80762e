# Two drifting firms moved their worker's time

Found by an independent model tester.

**Symptom.** Two of a worker's three firms slewed to 500 µs slow. All three were placed up to 498 µs early, the two won 90% of seven-way ties, and the right clock was flagged first.

**Cause.** The median slew of a worker's firms counted as the worker's own, without a limit. Twice that movement then counted as uncertainty, which disabled the causal clamp.

**Fix.** `CommonOffset` limits the movement in three ways.

| Rule | Covers |
|---|---|
| With up to eight firms, over two thirds must share a slew | Two of three, and three of five |
| A slew that a firm's raw clock shows is that firm's own, unless the whole market is slewing | Every firm of a worker, above about 20 ppm |
| The movement stays within the worker's bound on market time plus 30 µs, beyond what most firms of the whole market share | Slow drifts, and clients without raw time |

The leader's `MarketSlewTracker` measures the market's slew, and a trailing field of `MarketFitUpdate` carries it. Under a leader without that field, a worker follows its firms at 20 ppm.
A sudden shared movement is exempt for 3 s, once a minute, because a node's bound covers a jump of its clock only after its next time probes.

**Rejected or failed.**

| Attempt | Result |
|---|---|
| Only the worker's bound | Rejected: market time can follow its hosts' clocks away from all firms. Workers with different bounds would then correct their firms differently |
| A free 20 ppm | Rejected: a drift gains 500 µs in 25 s |
| Two thirds on workers of any size | A good clock was flagged after a delay of its ingress, in which few firms could vote |
| Always discounting what raw clocks show | Every clock was flagged when all firms slewed by 60 ppm in an outage |
| Any vote above 40 µs as a jump | The rejected part of a slew is in every later vote, so each slew became a jump |

**Cost.** Eight bytes in each fit. Firms that have a worker to themselves and hide their slew keep the worker's bound plus 30 µs.

**Test.** `SharedSlewTest`.
