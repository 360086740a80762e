# Moving gateways between ingresses

[Order streams](order-streams.md) have since replaced the hold of a planned move, and both timers of a handover.

## Problem

Killing one of two ingresses at peak load cost 448 to 495 ms, against a target of 400, and refused
every order that its gateways stamped meanwhile. A planned restart refused 110,000 to 480,000 orders
at half that load. Gateways never returned, so the next fault hit more of them.

A move needed a TLS handshake and a logon through the log. The leader evicted the dead worker 50 ms
after its last slot and went on, so the moved gateways' orders were late. On 8 cores the handshakes
also starved the surviving workers: with 600 gateways at 200,000 orders a second, a kill cost 944 ms,
and a pause cost 3.1 s, because the leader evicted one worker after another.

## Design

- **A standby connection** to another node takes the handshake out of the failover. It costs one
  idle socket and one message a second for each gateway.
- **The leader holds its horizon** from a moved gateway's logon until the new worker reports, in
  line with the runs, that the gateway has resent everything. After a failure the horizon already
  stands at the dead worker's last slot, so nothing is refused.
- **A planned move is the same logon,** sent while the old session still trades. Draining on SIGTERM
  and returning to a recovered worker both use it.
- **Resent orders get a bound that covers the whole wait,** since no probe saw the clock that stamped
  them. They keep their position by time.
- **While it waits for gateways, the leader reads ahead** by up to a million orders. The logons that
  end the stall are behind the fragments of that stall, which flow control would not read.

Safety does not rest on the hold: without it the leader refuses the resent orders. At first it clamped
them; see "A leader change during a handover".

Not built: two overlapping sessions for one gateway, which would avoid the stall of a planned move.
The log would need two session records and a rule to splice them, to save about 20 ms in each round.

## Measured

32 cores, 2 million orders a second, 600 gateways, one fault in each cell. A cell gives the outage
and the orders refused in the move.

| Version | Ingresses | Kill | Pause | Partition | SIGTERM |
|---|---|---|---|---|---|
| Before | 2 | 448 to 495 ms, all | | | |
| Standby and hold | 6 | 217 ms, 0 | 324 ms, 0 | | 109 ms, 0 |
| With a limit of 50 ms of wall time | 2 | 293 ms, 31,148 | | | |
| The limit skips the worker's own stalls; ingress warm-up | 3 | 215 ms, 0 | | 268 ms, 0 | |

The standby connection and the hold were not measured separately. A later run of `faults.toml` with two
ingresses refused nothing at the kill, but ended early and gave no outage.

`faults.toml` at a tenth of its rate, with 100 gateways and 4 participants, exited 0 with no unresolved
order on ten seeds in a row. Its 8 cores were oversubscribed, and every run refused orders in stalls.

| Fault | Ingress killed | Leader killed | Leader cut off | Leader paused | All replicas |
|---|---|---|---|---|---|
| Outage, ms | 101 to 175 | 208 to 395 | 287 to 496 | 271 to 352; once 1,190 | 2,790 to 4,570 |

In the 1,190 ms case the election was prompt. The only ingress with gateways then closed no slot for
200 ms while the other one was starting, and was evicted, and all gateways needed a new handshake.

## What went wrong

- **A firm could start a handover at will.** Any standby connection can claim to be the preferred
  one, and the first version invited each three times and waited 200 ms. In a simulation, a gateway
  stalled the market for 183 ms and then overtook 364 orders with an old stamp. Now a worker invites
  only after an outage of its own, each gateway once, and waits 50 ms for it. Overlapping handovers
  share one timeout at the leader. The remaining gain is listed in docs/concepts/dishonest-firms.md. The leader could
  check exactly who was displaced, but a leader change would lose that, and the return would refuse orders.
- **The 50 ms limit first counted the worker's own time.** The refusals in the table were all on one
  worker, which had just established 100 sessions on cold code. It now counts maintenance periods.
- **A restarted ingress stalled the market for 250 ms under its first four gateways,** and 88,680
  orders were refused as overload. Doubling the invitations in each round was meant to prevent that,
  but the first session already loads most of the classes. See journal/warm-up.md. With the warm-up,
  and 3 s before the first invitation, the return refused 3 orders. It still shows: p99 was 31 to
  50 ms in its seconds, against 12 to 20 ms after them.
- **The bound of a resent order could overflow.** With an ingress killed during a 16 s outage of all
  replicas, the acceptance check found 1,162 orders against true time, with their declared bound
  saturated at 2.147 s. Resent orders older than 500 ms are now refused; later 800 ms, to cover a zone's failure.

## Leaving before the eviction

Gateways can be handed over only until the leader evicts their worker. Two failures were noticed later than that.

| Failure | Noticed after | Change | Refused in the simulation: before, after |
|---|---|---|---|
| An ingress loses the replicas, but not its gateways | Twice `silence_timeout`, when its links timed out | It disconnects its gateways once no replica's host has answered for one `silence_timeout` | 1,238, 0; with the defaults of two cores 4,844, 0 |
| An ingress is paused on a host with under 8 cores | 600 ms, against an eviction at 250 | `eviction_timeout` is 750 ms on such a host | 2,484, 0 |

- **Silence alone was the wrong test.** The sockets of killed replicas can stay open for over 300 ms. That is the likely
  cause of one full restart at the peak rate in which all 7.9 million orders of the outage were refused, and the first
  version of this change, which only halved the timeout, would have made it common. Half way to the timeout the worker now
  opens a TCP connection to each silent replica. The kernel of a paused or dying process accepts or refuses it, and a
  partition does not, so only a partition disconnects the gateways. A power loss of all replica hosts still does.
- The silence counts at most 10 ms between two checks, so a stall of the whole host disconnects nobody.
- `Move` instead of a disconnect was not built. A client cannot be told to stay after all, so after a full restart every
  gateway would move, and its new session would fence the orders that the old worker had retained.
- A shorter `silence_timeout` on small hosts was not tried: it would also shorten the links' timeout, on hosts where a
  starting replica is silent for long. The price is that a paused ingress stops such a market for 600 ms instead of 250.

## A leader change during a handover

A run at 2 million orders a second on separate hosts placed 45,447 orders late. The first followed an order at least 538 ms
later, with a declared bound of 1,127 ms. The logs show handovers, and a leader change about 0.4 s after them.

The ingress had accepted the resent orders under the leader's hold, which existed only in that leader's memory. The next
leader read the retained fragments in sequence, advanced its horizon with the earlier ones, and then clamped the resent
orders, which it did up to 840 ms. That fits the bound: the orders' age, plus about as much again for the clamp. A
reconnection to the same leader also dropped the hold. We had also suspected the new session's clock estimate, but the
simulation reproduces the defect with exact clocks: 268 orders were clamped.

| Option | Result |
|---|---|
| **The leader refuses a run that is further below its horizon than a tolerance in the run's header** | Safe however the hold is lost. Alone, it refuses the resent orders |
| **`SourceResume` names the last fragment with resent orders, and the leader holds its horizon until then** | With the first: none refused, none clamped |
| No tolerance | Not built. Handed times and penalties leave timely orders below the horizon, so an ordinary failover would refuse some |
| The run's bound as the tolerance | Not built. A resent order's bound includes its age, so it would always pass |
| The hold in the log | Not built. It changes a stored format, and the ingress already knows which fragments matter |

A gateway that has not resent its orders when its worker resumes with a leader still has them refused. The fix has run only in
simulation.

## The Python client

It follows the same rules, with one task for each connection. On a local cluster on 8 cores, it submitted 1,000 orders
a millisecond apart while its ingress got a signal. One run each:

| Refused | SIGKILL | SIGSTOP | SIGTERM |
|---|---|---|---|
| Without a standby connection | 159 | 239 | 0 |
| With it | 0 | 0 | 0 |

The drain lasts up to 1.5 s, so the orders probably ended before the first client lost its connection to SIGTERM.

## What remains

- The orders of a gateway without a standby connection are refused when its ingress fails.
- An ingress that loses only the leader, or only its outbound path, still hears replicas, and cannot tell that from an
  election. Its gateways stay for about 10 s. The leader knows better, and could tell the other workers to invite them,
  but that needs a new message between nodes.
- Defaults follow each node's own host. Small ingress hosts with large replica hosts need explicit timeouts.
- A gateway that left a healthy worker, because of its own network, stays away.
