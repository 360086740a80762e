# Market time started milliseconds from the hosts' clocks

Found by the acceptance check, with one-way delays at the start; see acceptance-check.md.

**Cause.** The first replica always started market time. It read its peers' wall clocks through links whose asymmetry it cannot
know, so the median was wrong by half of a one-way delay. The offset then closed at only 20 ppm.

**Fix.** Each replica reports the bound within which it reads a majority, and the one with the tightest links starts market time.
A delay on one replica's links spoils only one of the others' readings, which the median ignores. A replica whose bound exceeds
250 µs waits 1 s for the others' links to settle. That is the cost: a cold start across zones takes up to 1 s longer. A probe is
8 bytes longer.

**Failed attempts.** Starting from the replica's own clock left the majority 3 ms out when all of its links were delayed.
Resolving a long link's asymmetry by the two wall clocks was dropped on paper: one wrong wall clock would then move a node for
hours. `ignoresWrongHostClockWithinBoundOfLongLinks` guards against both.

**Limit.** If every replica reads the others through uneven links, the probes equal those of even links between hosts whose clocks
differ, so no node can know the error. It is at most half a round trip, and common to all nodes.

**Test.** `TimeSynchronizerTest.startsAtHostMedianBehindOneWayDelay`.
