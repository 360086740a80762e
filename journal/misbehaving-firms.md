# What a misbehaving firm costs the others

## Problem

Simulated tests showed that each kind of bad input gets its error. They have no TLS and no processor cost, so
they could not show that other firms keep their latency. The `[misbehaviour]` table of a scenario measures that.

## Measured

`misbehaving-firms.toml` on 8 virtual cores, with steal below 0.4%: 50,000 orders a second from 16 gateways, beside 200
misbehaving connections a second, half of them with a TLS handshake. Latency is that of the other firms, in ms.
The three pairs after the change alternated.

| Version | Misbehaviour | p50 | p99 | Refused |
|---|---|---|---|---|
| Before the change below | None | 4.3 | 15.3 | 0 |
| | Ten times the rate limit | 3.9 | 15.0 | 0 |
| | Bad frames and the reconnect loop | 4.4 | 17.0 | 0 |
| | Bad tokens and idle connections | 4.4 | 19.8 | 0 |
| | All | 5.5 | 27.7 | 0 |
| After it | None | 4.0, 3.4, 3.4 | 14.6, 11.7, 11.5 | 0 |
| | All | 5.8, 4.0, 4.9 | 27.3, 22.4, 21.1 | 0.003%, 0, 0 |
| | None, but two busy loops at the clients' priority | 3.6, 3.4 | 13.5, 12.5 | 0 |

No promise was broken, and refusals stayed under the target of 0.01%. **The other firms' p99 nearly doubled.** The host has no
spare core: its hot threads waited for one 20 to 55% of the time, and even the baseline is far from the latency target.

The first suspect was handshakes on a worker's thread, but every step of them already runs on a pool. They still cost
processor time. In a sample of 5 s the two ingresses used 0.3 cores for handshakes and 0.4 for compiling, and the misbehaving
clients 1.6. The clients ran under `nice` at first and in the idle scheduling class afterwards; the last row suggests that
their share is not the cause. On 32 cores the same scenario had a p99 of 2.6 ms. Beside the load of `peak.toml`, p99 was 22 and 18 ms,
against 4.1 and 6.8 ms in the runs that followed each without them; the window's p50 rose from 2.2 ms to 5.2 and 2.9. That cause is open.

A lower priority for handshakes was not built. Workers busy-poll, so it would starve the handshakes of a failover on
exactly such a host. A limit for each source address belongs in the firewall in front of an ingress.

A flood from one address [no longer precedes](bugs/handshake-flood-delays-logons.md) the other firms' handshakes, and [has a budget](handshake-flood.md).
That does not cure this scenario, whose rates mostly stay within the budget's burst. With it, two runs on 32 cores had a p99 of 28 and 20 ms, and the run between them without
the misbehaving firms 11 ms. The vCPUs waited for their host for 591 s during the three.

## On a quiet host

With 0.5.0 on 32 vCPUs, a warm-up of 10 s and 7 measured seconds, the runs alternated. No order of another firm was refused.

| Misbehaviour | p50, ms | p99, ms | The window's p99, ms |
|---|---|---|---|
| None | 2.3, 2.1, 2.0 | 3.5, 4.0, 3.6 | 1.5, 1.4, 1.3 |
| All | 2.2, 2.1, 2.1 | 5.0, 5.1, 6.8 | 3.3, 1.8, 4.7 |

**The p99 rose by 28 to 87%, so the target of 20% was missed.** Handshakes are not the cause here: in a profile they took 0.1 cores of each ingress, and bad connections about 5% of its worker.
Of the slowest batches, 84, 87 and 116 waited about 5 ms for one gateway, the one that reconnects with a backlog, and at most 7 for any other in the window stage.

That wait was not charged. `FrameProcessor.advanceWatermark` adds a gateway's recent transit, up to `max_window`, to the time at which it is late and to `minOpenNs`, and the frames of a backlog have a long transit.
The rule below only withholds credit once a looping gateway is late. In `WindowTest.doesNotWaitForTransitOfBacklogInReconnectLoop`, a looping gateway's one frame, 4 ms old, raised another's worst latency from 3.3 ms to 6.1.

| Option | Result |
|---|---|
| A transit of 0 for a looping gateway | 2.7 ms, but it would refuse an honest looping gateway on a long path |
| The transit of the gateway's last long session | Not built: it needs state across sessions, and a gateway that is new to a worker has none |
| **A looping gateway's transit counts once it has sent watermarks for that long** | Under 4 ms. A backlog has drained by then, and a path has not. `waitsForLongPathOfGatewayInReconnectLoop` refuses nothing from 10 ms after each logon on a 3 ms path |

The runs on real processes have not been repeated since, so the target is met only in simulation.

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

## In virtual time

There is no expected-failure test, because the simulation meets the target. `ReconnectLoopLatencyTest` has the scenario's load on two workers, and requires the others' p99 to rise by at most 20%.
Ten rejected logons a second leave it at 1.88 ms, and ten sessions with one frame raise it to 2.00. A temporary run with the scenario's rates of silent sessions, sessions with one frame, malformed frames and rejected logons together
gave 1.95 ms against 1.76. That rest is the wait for a looping gateway while it is punctual: without the wait it was 1.77.

These runs have no TLS, idle connections or CPU costs. A model of a host without a spare core would delay the others by its own constants, whatever the service did.

**Wrong guess.** The test first failed, with 2.76 ms, and removing the wait changed nothing. It measured acknowledgements, which follow a gateway's frames. A ninth gateway on a worker makes `FramePacer` answer every second frame,
whether or not that gateway misbehaves. The test now has outcomes sent at once.

One further run on real processes, on the idle machine, had a p99 of 4.2 ms. It had no run without the misbehaving firms beside it, so it does not show the target. Of its slowest batches, 69% waited for the commit.
