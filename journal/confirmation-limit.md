# A sequence limit replaces the confirmation timeout

## Problem

The ingress disconnected a gateway that left an outcome unconfirmed for 5 s, and the leader closed the session of one beyond its
firm's quota. The first [refused the orders of a long loop](bugs/python-submit-loop-times-out.md), and forced Python to guess when a
future had been read. The second [locked out a successor](bugs/python-throttled-successor.md).

## Decisions

Only the chosen options were built. The figures are computed.

| Question | Rejected | Chosen |
|---|---|---|
| The limit | One that never falls. An order costs up to 54 bytes, so a lead of 65,536 orders for 600 gateways promises 2 GB | None within the quota, and 256 unconfirmed orders beyond it. It applies to `submit`, because a stamped order cannot wait |
| A client that ignores it | A refusal is one more outcome to keep. A disconnect also hits orders that were in flight when the limit fell | Beyond twice the quota the leader confirms for it. [The log](stored-outcomes.md) still has those outcomes |
| How late Python confirms | At the quota. A few such firms would fill the 40 MiB, enlarge each snapshot and reduce every other firm's quota | At an advertised share of 4 MiB, in bytes, so that a burst has far more room than single orders |

## Cost

- Python's futures are plain. A done callback that raises no longer stops the gateway, and a cancelled `gather` no longer reports
  the results that it held. `on_outcome` receives both.
- A program that leaves more futures unread than the allowance covers needs `outcomes_from` after a kill.
- If over 3% of the blocks are confirmed late, `OutcomeStore`'s shared queue can stay near its limit of 16 MiB, which each snapshot
  and logon scans. That was found by reading, and is not measured.
