# Path compensation from the zone's median

## Problem

A relay sent keys earlier by half of a firm's round trip. A firm that delayed its own uplink by 600 µs led by 297 µs.

## Options

| Option | Result |
|---|---|
| The median of each relay's own participants | Rejected unbuilt: relays would have different limits, and a firm that is alone on one chooses its own |
| **The leader computes the medians from all edges' reports** | `slow-uplink-participant.toml`: largest lead 2.3 µs in one run on a quiet 32-core machine |

A run on a saturated shared machine, with a median spread of 1.5 ms, showed a lead of 283 µs; its cause was not examined.

A zone needs three firms, and otherwise uses the market's median. A market of fewer than three is not compensated.

## A relay's own clock

A relay whose clock is ahead cannot know it, but it knows its bound. It postpones keys by the bound less a quarter of
`spread_target`. That margin counts as lag, so a relay with a wide bound loses its participants to the others.
