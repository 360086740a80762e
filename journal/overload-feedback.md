# Failure reactions that sustain an overload

## Problem

An independent model review found that 45 to 59% of a ramp to 2 million orders a second were refused on 10 CPUs, against 0.11% with four longer timeouts.
It inferred four feedback loops from the code and the logs. All six cases of `FeedbackLoopTest` failed before these changes.

| Loop | Change |
|---|---|
| A worker that waited for late gateways closed no slot, and so lost all of them | Any fragment shows that a worker is alive |
| Every move and eviction cost a TLS handshake | `SessionClosed` leaves the connection open, and it becomes the standby. Java clients resume TLS sessions |
| One ingress was drained and the other evicted, so neither accepted logons | A drain ends when no other ingress is available. A silent worker is unavailable also without sessions |
| A drain assumed spare capacity | Workers report their utilization. A drain is undone if the others then lag more, and the gateways return despite a backlog |

## Measured

The ramp on 10 CPUs of a quiet host, in alternating runs:

| Refused | In all | Up to 750,000 a second |
|---|---|---|
| Before, with [the lease](session-lease.md) | 11.1, 16.0, 10.2% | 8.8, 0.0, 0.2% |
| After | 1.7, 20.6, 1.8% | 0.02, 0.06, 1.0% |

The two good runs refused only as `WINDOW_CLOSED`, with the load generator up to 0.69 s late, and a relay was drained. In the bad one an ingress was drained at 1.5 million a second, and goodput fell to about 200,000.

**No single change's gain could be separated.** A fifth of the ramp, with 240 gateways on 4 CPUs of a busy host, ran once for each step. Its refusals follow the load generator's lateness.

| Step | Refused | Suspicions | Load generator late, p99 |
|---|---|---|---|
| Before | 11.2% | 11 | 96 ms |
| Liveness | 33.9% | 1 | 245 ms |
| And the old connection as the standby | 33.7% | 12 | 342 ms |
| And TLS resumption | 8.2% | 2 | 99 ms |
| And the rules for a drain | 10.2% | 6 | 88 ms |

Resumption lowered the CPU time of a warm connection, both ends together, from 3.1 to 2.2 ms. The key exchange remains.

In virtual time, with 24 gateways and three seeds, the longest acknowledgement took 5.0 to 5.2 ms when an ingress was killed, and 131 to 134 ms when it was paused or cut off, both before and after.

## Wrong guesses

- **Utilization was expected to rise when CPU is short.** It fell from 0.63 to 0.29, because a worker's wait for a CPU precedes its first read and so counts as idle. That is the probable cause of the bad run's drain. A long gap in which frames were due now counts as used; the ramp has not been repeated with that.
- A single pause of 280 ms counted as lag, so an evicted ingress was also drained for 5 s. A drain no longer starts for a silent ingress.

## What remains

- A drain without a CPU shortage can still exceed a link's capacity, which only the drain measures.
- The Python client closes a silent connection, and does not resume TLS sessions.
- Relay drains and leadership transfers have no test of spare CPU.

## The ramp after the redesigns

Three runs of `ramp.toml` on 10 CPUs at commit 078fbb37, with order streams, the endpoint selector, the placement function and the queue's control:

| Run | Refused through second 15, at up to 750,000 a second | Refused in all | Drains | Disconnects |
|---|---|---|---|---|
| 1 | 20,454 | 3.4%, as `WINDOW_CLOSED` | 0 | 36 |
| 2 | 1,538 | 4.1%, mostly as `OVERLOADED` | 2 | 1,914 |
| 3 | 33,183 | 0.6%, as `WINDOW_CLOSED` | 0 | 136 |

The first column includes the warm-up, and is out of about 5.7 million orders. No run had an eviction or a leader change. The aim of no drain,
no disconnect and only `OVERLOADED` is missed.

## The ramp with a limited poll

[A busy worker no longer looks silent](bugs/collapse-under-steal-time.md). With the first of those changes and three gateway threads, one run refused 1.7%, under 10,000 orders of it up to 750,000 a second, and had 611 disconnects.
The final version has no valid run: other jobs shared the CPUs in both attempts. They refused 58 and 53% with 311 and 58 disconnects, but had no suspicion, eviction, drain or leader change.

On 10 CPUs the benchmark gives 600 gateways one thread, which sends 21,000 to 34,000 frames a second and falls behind from 1 million orders a second. Its orders are then refused as late, and rightly so.
Use `--gateway-threads 3` to measure the service; the default is unchanged.
