# Market time can start milliseconds from the hosts' clocks (open)

Found by the acceptance check, with one-way delays at the start; see acceptance-check.md.

**Cause.** The replica that starts market time reads its peers' wall clocks through links whose asymmetry it cannot know, so
the median is wrong by half of a one-way delay. The offset then closes at only 20 ppm.

**Attempt.** Starting from the replica's own clock left the majority 3 ms out when all of that replica's links were delayed;
see market-time.md.

**Test.** `TimeSynchronizerTest.startsAtHostMedianBehindOneWayDelay` is expected to fail.
