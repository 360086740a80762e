# When a slot closes

## Problem

Closing a slot early refuses the orders of a gateway that was merely late. Closing it late delays
the whole market. The targets are 0.01% refused and about 2 ms from stamp to closed slot at p99. Hosts
stall for milliseconds, often with many gateways at once, and one dead or hostile gateway must not
hold up the others.

## Options

A simulation in virtual time with the real client, ingress and sequencer: 48 gateways of different
firms at 1,000 orders a second each, for 10 s. Latency is the worst time to an acknowledgement in
each millisecond, for a gateway that never stalls. It includes the simulated leader and 100 µs
scheduling steps, so only the differences matter. Without stalls it is 3.2 ms at p50 and 3.4 ms at
p99.

- **Shared stalls:** four hosts with 11 gateways each. Each host stalls about once a second, for an
  exponential time with a mean of 4 ms.
- **One staller:** one gateway is paused for 6 ms in every 7.

| Rule | Shared stalls: refused | p99 / max, ms | One staller: p99 / max, ms |
|---|---|---|---|
| Nearly fixed allowance (`max_window` 0.2 ms) | 0.234% | 3.36 / 4.4 | 4.32 / 4.4 |
| Wait up to 5 ms for a watermark | 0.115% | 3.38 / 9.2 | 4.28 / 9.2 |
| **The same, and up to 50 ms when several firms are late** | **0** | 3.38 / 17.2 | 4.28 / 9.2 |

The 5 ms wait alone only halved the refusals, because most of the lost orders are in the few long
stalls. Rare waits cost nothing at p99.

## Choice

- A trading gateway sends a frame at a fixed interval, with or without orders, and a slot closes the
  moment the last watermark passes it. No allowance has to be guessed in the normal case.
- Waiting beyond a gateway's learned transit time plus `slack` is charged to its firm. The credit
  accrues at 0.5% of real time, so a staller cannot reach p99. In the table it still costs the others
  0.9 ms, which is the uncharged `slack`.
- With n firms late together, each pays 1/n² of the wait. One firm gets 5 ms, two get 20 ms, and four
  or more get `max_shared_stall`. Counting firms, not gateways, stops one firm from imitating a
  shared stall. Two colluding firms can stall the market for 2% of the time.
- The charge accumulates for each gateway. A limit computed from the current n would fail at the end
  of a shared stall: n falls to 1 while the frames arrive, and the last gateway would be dropped.
- A firm's credit is charged by the largest n of the last 10 ms. On an oversubscribed machine at peak
  load, a few gateways were repeatedly late alone, ran out of credit, and had up to 1.1% of their
  orders refused. The guess was that they were the last to recover from each shared stall. This
  rule did not cure it; see below.
- Lateness is judged at the time of the previous duty cycle, since a poll has drained everything that
  arrived before it. A stall of the ingress itself therefore refuses nobody.

## A path that becomes longer

The expected transit time came from the clock estimator, whose minima follow a longer path only after many seconds. A gateway
whose path grew by 3 ms used up its credit, and 69% of its orders were refused. The transit time is now also at least the
smallest age of the last 2 or 3 watermarks on arrival. With 4 to 8, the wait ran out first at some phases of the frames. That adapts within the firm's credit, and the simulated case refuses
nothing. A gateway that stalls gains nothing from it, because its frames are fresh when they do arrive.

## Gateways on demand

A light gateway on a crowded worker sends a frame soon after an order, and otherwise every 20 ms
(`frame-interval.md`). A slot waits a fixed allowance for it. Its overdue frames still count as lateness,
so a shared stall is detected from them, and the allowance is extended by `slack` after such a stall.

## Gateways that were late alone

The test machine's default congestion control is BBR, which paces writes and periodically shrinks the
window to four segments. That looked like the reason why single gateways were late. In 10,590 socket
samples under peak load, one had a window of four. With Reno selected for every socket, gateways
among the same few were late alone. The change was dropped.

The cause was aliasing in the benchmark. It appeared with 6 workers and 8 load threads, and
hardly with 5 workers. Both take gateways round-robin, so a thread's light gateways reach only every
other worker, and one of its busy gateways can be its only one on a worker. That worker sees each
stall of the thread as one late firm, which is what the credit is meant to limit. Recomputing the
assignment showed exactly gateways 10 to 14 alone, and those were the ones in the logs. The benchmark
now shuffles the light gateways among its threads. The next run at peak, which also had 5 workers
and 6 threads, had no expired wait and no refusal after its warm-up. A real gateway on a host that stalls for more
than 0.5% of the time is refused in the same way.

## Refusals on a starved host

`OrderEntryClusterTest` failed now and then with a `slack` of 200 ms and a `max_window` of 1 s, under which no wait should
run out. Its burst of 10,000 orders was repeated on two and on four cores that were shared with one or two busy loops each.
A warm client had no refusal in 425 bursts. New client JVMs, six at a time, had refusals in 3 of 132, from two causes:

| Cause | Evidence | Change |
|---|---|---|
| The correction grew after a watermark | The gateway was awaited and its watermark was open. Its clock was cold and had no reported bound, and its correction went from -61 to -43 ms between two frames. Orders were 4 to 13 ms late only by that | An order stamped after the watermark, on the gateway's own clock, is raised to the watermark with a wider bound |
| Waiting counted as overload | `OVERLOADED` at a few thousand orders. Shedding starts at a backlog age of 250 ms, and slots could wait 1.2 s | Shedding starts no earlier than at twice `slack` plus `max_window`. The defaults are not affected |

The margin of 25 µs below a watermark was meant to cover the first, and does for a learned clock. A margin as wide as a
cold clock's uncertainty would delay the whole market at each logon. Raising gives a firm nothing, since it could have
stamped the order at its watermark. Neither cause is cured by a longer `slack`. The estimator has since learned to discount a
stall at logon, which makes such jumps rarer; a clock that is really off still has them.

After the changes, each of the two tests passed 19 of 19 runs, as four loops at once on an 8-core host: on two cores, on two
beside a busy loop, on four and on all. The six new clients had no refusal in 120 bursts on four cores. On two cores they had
refusals in 7 of 78, each where the ingress's wait had run out, with frames 0.7 to 1 s late in the cases logged. That is the
rule working, but the 48 earlier bursts on two cores had no such case, and the reason for the difference is not known.

## What remains

A firm can fake a long path or a noisy clock, and so delay the market by up to `max_window` without a
charge. The ingress cannot tell that from a distant firm. It halves that gateway's frame interval,
and its status names the slowest gateway for the operator.
