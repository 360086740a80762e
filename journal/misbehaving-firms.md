# What a misbehaving firm costs the others

## Problem

Simulated tests showed that each kind of bad input gets its error. They have no TLS and no processor cost, so
they could not show that other firms keep their latency. The `[misbehaviour]` table of a scenario measures that.

## The reconnect loop

A slot waits for a late gateway as long as its firm has credit, which is 0.5% of the time at each worker. That
is meant to keep one firm below p99. But a gateway that logs on again and again, at one worker after another,
and sends no frame or only one, spends the credit of every worker. In the simulation, two such logons a second
raised another gateway's worst latency to 7.6 and 8.1 ms.

| Option | Result |
|---|---|
| Do not wait for a looping gateway at all | Not built: it would refuse nearly all orders of an honest gateway on a flapping link |
| Divide the credit by the number of workers | Not built: it would shorten the wait for every honest gateway |
| **No credit in the first second of a session, once a gateway is looping** | Under 4 ms. The gateway is still awaited while it is punctual |

A firm that keeps each session for over a second, or has a gateway at each worker, can still use every worker's credit.
