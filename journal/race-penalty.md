# The race penalty

## Problem

A clock with 125 µs of jitter has even odds against each competitor, and so is first in about half
of all races of any size. In five-way races that was 2.3 times its fair share.

## Options

Win ratio of one gateway whose jitter grows to 125 µs, among the clocks of `degrade.toml` (60
gateways, races spread over 20 µs, 10 s of races, `bilbrook simulate`). Each row sets the penalty at
which the gateway wins a fair share of exact ties of one size (`RacePenalty.RACE_SIZE`).

| Fair at size | Penalty, µs | Races of 2 | 3 | 5 | 8 | 10 |
|---|---|---|---|---|---|---|
| No penalty | 0 | 0.98 | 1.42 | 2.32 | 3.57 | 4.60 |
| 4 | 48-53 | 0.55 | 0.77 | 1.23 | 1.89 | 2.42 |
| **6** | 70-78 | 0.38 | 0.55 | 0.86 | 1.31 | 1.68 |
| 10 | 95-105 | 0.24 | 0.36 | 0.55 | 0.82 | 1.03 |

The ratio is proportional to the race size, so no constant is fair for all sizes, and payloads are
opaque, so the service cannot see which orders race. Six keeps the ratio between about 0.5 and 1.3
for races of three to eight. It errs against the degraded gateway in small races, which gives the
firm a reason to repair its clock.

The penalty comes from the gateway's residual distribution, not from its flag. A clock whose offset
moved by 500 µs and is being followed has a narrow residual: in `degrade.toml` it got under 1 µs and
win ratios of 1.03 to 1.08. A penalty in proportion to its error would have shut it out.

## Jitter under the flag

A gateway that added 50 µs of jitter won twice its share without a flag. Every healthy gateway now gets the penalty at
which its jitter wins 30% of four-way ties, less 1.5 µs. With 10, 25 and 50 µs of jitter, `ScenarioSimulationTest` has no
win ratio above 1.3. The degraded rule was not reused, because it would make honest noisy clocks lose most pairs.

## An uncertain correction

Between hosts, a followed drift keeps an error of 30 µs for seconds. It is the same in every race, so a fair share on average
is still several shares in one run of five. Replays of recorded probes:

| Added to a degraded gateway's penalty | Injected drifts above 1.6 shares, between hosts | Lowest ratio in `degrade.toml` on one machine |
|---|---|---|
| Nothing | 23 of 100 | |
| Half of the correction's deviation, which included the peers' noise | 1 of 100 | 0.08 (0.13 live) |
| The same, with the gateway's own noise | 19 of 100 | 0.37 |
| **Twice that deviation less 14 µs, and at least 0.7 µs** | 0 of 200 | 0.59 |
