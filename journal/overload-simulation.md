# Simulating CPU shortage and several lasting faults

**Problem.** On 10 CPUs a real cluster evicted healthy ingresses and refused half of its orders, while every simulated seed passed. Simulated work took no time, a connect had no
TLS handshake, and progress was required under only one lasting fault.

## The CPU model

| Option | Result |
|---|---|
| Stop a host for a share of every 100 ms, as `GreyFault.SLOW_CPU` does | A reaction costs nothing, so it cannot cause the next one |
| Charge each duty cycle its measured duration | Not built: a seed would not replay |
| Cost hooks in the production code | Not built: new code would cost nothing until it had a hook |
| **Charge traffic in the simulated network** | No production change, and each added message or handshake has a cost |

A duty cycle takes effect at once, and its thread runs again when `SimulatedCpu` has supplied the cost. With `Simulation.enableThreadTime`, its clock and its sends also advance by the cost so far, which the tests of a relay's send window need. Busy threads share a machine's cores equally. Handshakes queue on two threads
of each process, at the server and then at the client. One resumes only if the production `SSLEngine` has a peer host, as in the JDK.

| Cost | Value | Source |
|---|---|---|
| Datagram; stream read or write | 6.5; 8.6 µs | Half of a profile on a loaded machine, and about the measured cost of the system call |
| Received byte: replica; relay; participant | 6.4; 2.3; 1.4 ns | That profile. The first is 283 ns for an order of 44 bytes |
| Sent byte: gateway; relay | 1.2; 0.45 ns | That profile |
| A batch; each gateway in it, on every replica | 50 µs; 300 ns | Rounded from single runs of `bin/leader-benchmark` on a busy machine: 179 ns an order in batches of 2,000, and 118 in batches of 7,000 |
| Other bytes | 0.8 to 1.5 ns | Estimates |
| Handshake at each end: full; resumed | 1.8; 0.9 ms | Two warm JDK 25 engines with P-256, 600 times: client 2.1 and 0.96 ms, server 1.3 and 0.76 ms |

`LoadedRun` has 30 traders, each of which represents 20: its messages and handshakes cost 20 times as much, its orders have 880 bytes, and `max_frames_per_second` is divided by 20.
Compilation, garbage collection, polling and the cost of clock models are not modelled. The results show feedback loops, and predict no real capacity.

## Results

The load was 100,000 orders a second, and each event lasted 5 s. Each cell is one seed, and counts simulated gateways and orders. The second column has suspicion only for silence,
the old connection as the standby, TLS resumption, and drains only into spare capacity; they were not measured one by one.

| Event | Before those changes | With them |
|---|---|---|
| 0.25 cores for each machine | **3 evictions, 42 disconnects, and every order refused for the last 2.5 s** | No eviction or disconnect; 5 of 25,000 orders refused as late, at the onset |
| 0.3 cores for all gateways | 30 moves; 9 refusals | 6 moves; 4 refusals |

The six moves also occur without these events: gateways return to their preferred ingress after the cold start. The collapse ended within 1 s of the shortage, whereas the real one,
whose CPUs stayed short, did not end.

It also found [slow refusals that reach light senders](bugs/slow-overload-refusals.md), [a drain under steal time](bugs/steal-time-drains-relay.md), and
[refusals at a mass reconnection](bugs/ingress-cut-off-from-gateways.md).

## Several lasting faults

`LastingFaults` draws at least two faults, and spares a majority, one ingress and one relay of each tier. The first search also impaired the clients' links, and allowed 10 s for
200 ms without a refusal or a late batch. No online safety check failed in its 245 seeds. The failures are classified by the fault that they share; eight of the first kind were inspected.

| Cause | State |
|---|---|
| [A relay with a doubtful clock keeps its participants](bugs/doubtful-relay-keeps-feeds.md) | Fixed |
| [A client stays on a faulty link](bugs/client-stays-on-faulty-link.md), in three forms | Fixed, except for [a short delay](bugs/participant-stays-on-slightly-slower-path.md). The seeds leave out the gateways' links |

With that fix and faults only between nodes, 245 of 245 seeds traded, the slowest after 8.8 s.

## Wrong guesses

- With the profile's full message costs, the ingress workers were saturated before any event.
- After a pause, the leadership changed 59 times in 5 s. That was the harness: `SimulatedReplica` derived its fragment length from the segment length, and exceeded the maximum message length.
- Judging 1 s after the last fault was too early. A relay that could not send kept delivering until its links timed out at 2 s, and its participant was still moving at the end of the run.
