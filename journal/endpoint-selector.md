# One endpoint selector

## Problem

The choice of a server was written four times: for gateways and participants, in Java and Python. Each inferred a server's health from timeouts and flags
on one connection. Six open bugs of the feed came from that, and three of them were regressions of fixes for others. A relay's failure also cost one TLS
handshake for each of its participants, just when the surviving relay was busiest.

## Design

`EndpointSelector` has no I/O. It keeps two authenticated connections, ranks their servers, and switches only to a strictly better one. Java and Python
run one file of vectors, whose expected actions were written from the rules and not recorded from the code.

| Question | Options | Choice |
|---|---|---|
| When is a server behind? | The difference of two positions; the time to reach a position that the other reported | The time. Reports are up to 250 ms apart, and after a client's pause they arrive together, so a difference needs corrections for both. The time also orders terms |
| How long? | 250 ms; 500 ms | 500 ms. Smaller lags are the leader's to judge, since only it knows whether the other relays have room |
| What is a standby on the relay? | A session without a subscription; a control connection without a session | The connection. A session has a data socket, 20 heartbeats and 10 probes a second. The connection has four statuses of 42 bytes, and one keepalive |
| Which standby? | The next in the list; rendezvous hashing of firm and node | Hashing. The firms of one edge may share one list, and would all move to one neighbour |
| Does an advertised list replace the credentials? | Yes; only the previous advertised list | Only that. Behind a proxy, the advertised addresses are unreachable |
| When to return? | A client's timer; the server's request | The request, at most 100 a second for each worker, and not within 10 s of a switch |

Only a planned switch overlaps the two sessions, for a drain or a return. The new one first measures its path for 240 ms, so that no batch is late.
Any other switch is immediate. Python now resumes TLS sessions, as Java already did.

## Wrong guesses

- **Comparing the servers is enough.** It cannot see the path to the client. A relay 20 ms away reports the same position as a near one, so a
  `ServerStatus` also has its send time, and six samples of each path are compared. Nor can it see a path that carries less than the feed, which
  [happened between real hosts](many-machines.md). `LagGrowth` keeps that one rule of `RelayMove`, in Java only.
- **A slow path is the other relay's fault.** If the client's own link is full, marking that relay only moves the client on to the next of 80.
  After a failed switch it therefore ignores drains for 30 s.
- **Four samples of a path are enough.** After a client's pause, the queued messages of one connection were four slow samples, beside four old ones of the other.
  Under random delays of the client, four samples also all exceed four others once in 70 comparisons. A burst now counts once, and the other path's jitter adds to the margin.
- **One backoff fits a host in every state.** The quick retries during a cluster's start then delayed every standby by 5 s. The end of an outage now shortens it.
- The first version treated a failover as a planned switch, and so waited 240 ms. Three existing tests of late batches caught it.

## Measurements

In the simulation, with a handshake of 100 ms, 20 participants of a killed relay were live again within 200 ms, against 2.05 s before.

On real processes the gain is not shown. All runs had four shared CPUs, a killed edge relay, and over 93% of the deliveries marked late.
`max_catch_up_ms` ends at a participant's first delivery without that mark, so it mostly measured the host:

| Participants | Before | With the selector |
|---|---|---|
| 40, against the parent commit | 1.3, 2.0 and 1.6 s | 5.9, 1.5 and 2.5 s |
| 200, against the parent commit | 15.1, 15.0 and 15.0 s | 15.1, 15.1 and 15.1 s |
| 200, against 0.3.0 | 2.2, 2.8 and 3.1 s | 15.0, 12.3 and 15.0 s |

15 s is the end of the run. No run broke a promise that could be judged. Later runs alternated with 0.3.0 on the same kind of CPUs:

| Participants | 0.3.0: catch-up; marked late | With the selector |
|---|---|---|
| 20 | 1.00, 1.01 and 1.02 s; 30, 49 and 70% | 1.00, 1.00 and 1.28 s; 51, 53 and 82% |
| 200, in a run that ends after 11 s | 2.1, 11.1 and 11.1 s; 99.28, 99.55 and 99.59% | 11.1 s each; 99.82, 99.85 and 99.91% |

With nearly every delivery late, the figure is the wait for a chance delivery on time, and 0.3.0 reaches the end of the run too. In the first run with the selector, all 200
participants were live 1 s after the kill. The share of late deliveries was higher than that of 0.3.0 in all six pairs, for an unknown reason. The host's load rose
during each series, and 0.3.0 always ran second. The commits before and after the harness began to decrypt each participant's own batches (`9ae2d67c`) both reached the end of the run.

## Cost

A relay holds twice the TLS connections. A cluster with one node of a role has no standby. A starting client still waits up to 5 s for a silent first endpoint.
