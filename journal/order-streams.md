# A client's orders form one stream

## Problem

A logon discarded the gateway's pending orders, and the gateway resent them while the leader held the whole market. Every move did that, also a
drain or a return. Four mechanisms repaired the damage: a deferral while the old worker had a backlog, a range of discarded orders that could be raised to
the horizon, a timer at the worker, and another at the leader. Orders were still refused: 4,451 in `LongOutageTest.refusesNothingWhenOneIngressCatchesUpSlowly`.

## Design

- **The queue belongs to the client instance.** A reconnection continues at the first order that the leader lacks.
- **The previous session keeps delivering.** The new session's first frame names its first order. The leader buffers the new runs until the old
  session has ended, has delivered the order before an accepted one, or has closed the slot of that first frame. It refuses what is missing then, so
  a firm that skips orders on purpose delays nobody.
- **The log names the predecessor** until its orders have outcomes. Otherwise the next leader would ignore its retained fragments.
- **If the predecessor's worker fails,** the leader makes it the session again and closes the new one. The next logon is an ordinary handover.
  The same reversal undoes a move that the client abandons.
- **One hold, with one timer.** The leader tells the worker how much of `eviction_timeout` remains, and the worker ends the hold in line with its runs.

## The gateway's choice of an ingress

A worker guessed whether it was cut off, with a TCP probe and two timeouts, and closed its sessions if so. Now it only reports when the leader last heard from
it, and the client's [selector](endpoint-selector.md) compares two reports. Wiring that in found these faults:

| Fault | Fix |
|---|---|
| In an outage the workers stop a few milliseconds apart, so half the gateways moved after 500 ms, and up to 4,675 retained orders were refused | A small, constant difference is no lag |
| A gateway without a standby connection stayed at an isolated worker for 1.36 s, instead of under 400 ms | A repeated position starts the next attempt at once, and the leader keeps inviting an evicted gateway |
| `Standby` took each token of the logon limit, so a throttled client never logged on | It also pays for the logon that follows |
| Every first logon now follows a `Standby`, and a delayed one could have fenced a successor | It has its connection's time |
| With the participants' 10 ms between two paths' transit times, a CPU shortage moved 20 gateways in 5 s | 200 ms for gateways |
| The first dial's delay applied again after each attempt at a silent node | It applies once |

## Options that were not built

| Option | Why not |
|---|---|
| The switch number in `Logon` | The client must trade on the old connection until the acceptance, so it does not know the number yet |
| Always resend, and skip the duplicates | Behind a backlog of seconds, the resend would make the new orders late. It still works, for clients that ignore `canSkip` |
| Stop reading the new worker at a gap, instead of buffering | Two gateways that swap workers can block each other |
| Hold the horizon while runs are buffered | A firm could stall the market at each logon. Without a hold, only its own next orders can be raised |
| Await a drained worker however slow it is | A link at a tenth of the needed rate would stop the market for ten times the detection. Between 125 and 400 ms behind, its gateways resend |
| The hold's timer at the leader | Without a leader it would not run, and a gateway could backdate by 800 ms |

## What went wrong

- A reversal renewed a dead client's lease for good, because its predecessor had already reported the disconnection. A session that has ended is no longer awaited.
- The worker's timer first ignored its own stalls, and a silent gateway was then awaited for 400 ms. It now ignores them only while frames arrive.
- The datagram copy of a moved session's first frame overtook it, and the frame was then a protocol error, which ended the client. Datagrams now count only after that frame.
- A drained worker that was catching up was evicted after 500 ms of lag. It now has the same grace as one that reconnects after a long outage.

## Cost

A gateway that logs on after a failure and then withholds its resend stops the market for 260 ms in the simulation, instead of under 70 ms.

## Open

In `faults.toml`, a killed ingress cost 306, 560 and 1,142 ms with order streams, against a target of 250 ms. The other single faults cost 220 to 240 ms.
The cause is not known. In one traced kill on an overloaded host, the leader accepted most logons within 65 ms, and the resends ended after 100 to 300 ms.

## A trace of a killed ingress at the peak

Two traced runs of `faults.toml` on 32 cores had outages of 610 and 742 ms. Times are from the leader's first acceptance.

| Event, for 300 gateways | First run: median, last | Second run |
|---|---|---|
| The client has its new session | 54, 74 ms | 78, 81 ms |
| Its resend is complete | 69, 155 ms | 105, 332 ms |
| Its hold ends at the leader | 113, 435 ms | 270, 568 ms |

Detection and logon take under 100 ms. The surviving workers, now at twice their load, ran for 30 to 70 ms at a time without a turn of their loop, and the
ends of the holds arrived up to 280 ms after the resends. After the last hold, the backlog needed another 800 ms. By these two runs the cause is the
workers' capacity, and no timeout. On separate hosts, where four ingresses of five remain, the outage was 293 ms.

## The first kill is slow, and the second is not

With [a limit on a worker's poll](bugs/collapse-under-steal-time.md), the kill in `faults.toml` still cost 641 ms. A variant then killed an ingress twice, 16 s apart, on 32 cores at the peak rate. The runs alternated.

| Version | The host's CPU wait, s | First kill, ms | Second kill, ms |
|---|---|---|---|
| As released | 70; 58 | 537; 361 | 268; 188 |
| Frames 10 ms apart during a handover, and connections with a backlog read in every poll | 13; 22 | 410; 311 | 154; 183 |

- Detection took 66 to 94 ms. The leader accepted 200 logons in 20 to 63 ms at the first kill, and in 3 to 5 ms at the second.
- So the likely cause is code that is not compiled yet: the warm-up has about 70 logons and no receipt, and the load generator's clients have never moved. A stack sample of a worker in a first handover had a third of its time in logons.
- The busiest gateway ended each first hold, 50 to 185 ms after two thirds of the others.
- The second row's two changes are **not kept**. Its hosts were quieter, so the gain is not shown, and the longer interval gained nothing in the CPU simulation.
- That simulation has no compilation. There a crash costs 64 to 66 ms and a pause 177 to 195 ms, which `CpuShortageTest.failureOfIngressRefusesNothingAndEndsQuickly` limits to 250 ms.

Next: hundreds of logons with receipts in `IngressWarmUp`, and a move in the load generator's warm-up.
