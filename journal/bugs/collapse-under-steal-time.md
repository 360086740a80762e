# The order path collapsed under steal time

**Fixed.** On a host that lost a tenth of its CPU time, `peak.toml` refused 23 to 43%, the window took 1.5 to 3.6 s, and 364 to 2,749 healthy clients moved.
On quiet hosts the same commits refused under 0.0001%.

## Cause

A temporary patch logged each long duty cycle of an ingress worker with its CPU and run-queue times. In `ramp.toml` on 10 CPUs, cycles took 100 to 180 ms, of which 25 to 50 ms were CPU time.
The worker had not stalled. It read all 300 sockets before it sent any fragment or heartbeat, and the longer that took, the more frames waited for the next pass.

1. After 125 ms the leader took the busy worker for silent, and after 150 ms so did its gateways.
2. They moved and resent, so the other worker had twice the load, and became silent in turn.
3. The frame interval should have relieved both. But utilization cannot exceed 1, so it grew by 1.5% in a period, and a period was one such cycle instead of 10 ms.

The simulation had missed this because no test saturated only the ingresses. `CpuShortageTest.saturatedIngressKeepsItsGateways` does, and failed with 48 to 74 departures and 1 to 9 evictions.

## Fix

| Change | Why |
|---|---|
| A poll ends after 2 ms, and the next one continues the pass. Links to replicas are read in every poll | Fragments, heartbeats and controllers keep their periods. Lateness is still judged by whole passes |
| Datagrams are read 128 at a time | One read of the full socket took 71 ms of CPU time, and caused the only suspicion of the first run with the limit |
| The time that frames wait in their sockets lengthens the frame interval | Unlike utilization, it does not saturate |
| A backlog of frames gets one reply | Each second to fifth frame had got its own write |
| A worker that is behind sends `ServerStatus` as its heartbeat, and a client ignores statuses that are over 125 ms apart | Heartbeats that showed no progress made gateways leave the worker as impaired: 13 to 97 departures in the simulation |
| A client flushes within a backlog, instead of stopping at 256 KiB | The busiest gateway was the last to recover from each shared stall, and so late alone |
| A late gateway is charged at most half of `max_window` for one scan, and by the recent peak of late firms | A worker's own stall was charged to whichever gateway was late after it |
| A load thread serves a woken client after the overdue ones | Events for low indexes had starved the others for up to 4 s |

The changes were not measured one by one on processes.

## Measured

A real-time process took each CPU in bursts of 10 to 100 ms. The 10 CPUs belonged to a busy host. Each row is one run.

| Run | Refused | Needless disconnects |
|---|---|---|
| 120 gateways, 1.8 million a second, 10 CPUs, 30% taken: before | 37% | 439 |
| With the first four changes and the flush | 3.5% | 0 |
| `ramp.toml` with three gateway threads: before, three runs | 9.6, 3.2, 29% | 6,813, 6,495, 4,000 |
| With the limited poll, the read delay and the single reply | 1.7% | 611 |
| `peak.toml` on 32 cores, 15% taken: all changes | 0.11% | 0 |

The last row has no partner, because the process that takes the CPUs did not start in that run. Its refusals followed stalls of a load thread beyond `max_shared_stall`.

## Wrong guesses

- The fair order on a load thread was expected to lower the refusals by itself. With one thread for 600 gateways it raised them from 5.7 to 27%, because the busiest gateway now waited as long as the rest.
- The changed timing exposed another fault: an ingress whose clock had jumped by 2 s refused orders as `CLOCK_OUT_OF_RANGE` for their bound, before a time probe had returned. Such refusals are now deferred like the others.

## What remains

- A worker whose thread gets no CPU for 125 ms looks like a paused one, and its gateways move.
- Heartbeats for 300 gateways and 300 standbys cost about 11% of a core in the simulation, so a worker with less makes little progress.
- One of eight further seeds of `stealTimeRefusesNoOrderAndMovesNoGateway` refused 2 of 32,000 orders as late.
