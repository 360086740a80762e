# The record check of 0.4.0

A model that wrote none of the product's code did this check. Its recorder, fault driver and checker are not part of this repository.

## Method

Real nodes ran in separate network namespaces, with 26 gateways and publishers and 11 participants on the Java and Python clients.
The clients recorded every submission, outcome and delivery with its true time. A checker that shares no code with the product decoded the feed
from [its specification](../docs/reference/feed-protocol.md), and applied about 60 rules from [the guarantees](../docs/concepts/guarantees.md).
To test the checker, one violation of each rule was planted in a real record: it reported 61 of 61, and 59 of 59 in a later record with other faults.

| Promise | Rule |
|---|---|
| Saved on a majority, for good | Each acknowledged payload is at its sequence number, also in every replica's log. Nothing is acknowledged while the writes of a majority are blocked |
| One outcome, one feed | No missing or conflicting outcome, also with `outcomes_from`. No gap, duplicate or differing batch, live or replayed |
| True time | No pair is inverted beyond its declared bounds, even with a false report. Close neighbours follow the published probabilities |
| Late orders | No refused order is in the feed, and none is placed behind a closed window |
| Release | No early delivery or acknowledgement, and no unmarked late one |

Random faults overlapped: kills, pauses, one-way and two-way partitions, delays, throttled links, stalled, old, empty and damaged disks, restarts of every node,
moved nodes, second processes of one identity, and restarts of clients. Clusters had three or five replicas.

## Result

Nineteen runs on thirteen commits recorded 10,686,347 submissions, 9,270,591 acknowledgements and 4,227,227 deliveries. They included 26 old and 31 empty
replica disks, and seven restarts of every node. **No order was lost, moved, duplicated or inverted beyond its bounds, and no feed differed.**
No order was raised by more than 3.5 ms. Seventeen runs passed every rule. One failed through the Python defect below, and one through saturation.

The last two runs were on 4b3eb05f, after the last change to the nodes and the clients, and passed: 436,682 submissions with three replicas, and 254,444 with five.

A separate script followed the operator's procedures: a follower's backup, a suspended replica, a rollback that only a stored receipt reveals, a forced recovery
and a restore. Its nine checks passed at 75e17a19, and were not repeated.

## Defects found

| Defect | Found by | Fix |
|---|---|---|
| A relay without market time told a participant that a released position was beyond the end | Tracing a failed simulation seed | 6eaf3fd6 |
| One unanswered TLS handshake ended a Python client with `ValueError` | The record | c5cfdd3c |
| Four firms that fell silent together could backdate by 270 ms, with a declared bound of 0.42 ms | Reviewing a limit, and then a simulation | 1e7897fc. Four firms still gain 65 ms in an ordinary shared stall |

## What it does not show

- All processes shared four busy cores, at 2,500 to 8,000 orders a second, mostly with the small-host settings. Latency, spread and refusal share were not judged.
- One run with five replicas and separate clocks saturated those cores. Five participants stayed late for 50 s, and the estimate of market time moved by 2.7 ms.
  The cause was not traced. Later runs with five replicas had less load and one clock.
- In three runs, 313 honest orders were refused as `CLOCK_OUT_OF_RANGE`. Those examined came in a stall after a restart of every node, which fits the 1 s limit of a declared bound.
- In one run a right clock without a report was flagged for 2 s, after a one-way delay of its datagrams.
- Kills were SIGKILL, not power loss. No node's clock jumped, and no client was modified.

## The second check

Another model, which wrote no product code either, repeated the check for the later redesigns, with the same recorder and new rules. The limits above still apply, at 1,000 to 3,000 orders a second.

| Subject | Faults | Result |
|---|---|---|
| Packed batches and log entries | The random faults above | No violation |
| Forwarding edges, session tags, and replaced ingresses and relays | Killed, paused and partitioned edges, among six or seven | No violation of a promise about orders or the feed |
| Private results, topics and snapshots | Random faults, while readers restart from positions, sequence numbers and snapshots | 150,651 results in 125 streams: no leak, gap or wrong start |
| Market events | Halts, suspensions and revocations across changes of leader | Each announced once. No order lies in a halt, or over 1 ms before an earlier time event |
| Joint consensus (b883f0dd) | An old or empty disk after a learner's record, the joint record, the final record and the fence: on the leader or a follower, with a restart of every replica, or with the leader cut off. Also two rolled-back voters after growth to five | 401,049 submissions and 23 such disks: no violation. Random faults with three and five replicas broke no safety rule |

Thirteen runs recorded 3,420,899 submissions. The last two were on 8e2aa4af, with three and five replicas, and passed. **No order was lost, moved, duplicated or inverted beyond its bounds.** The checkers reported 67 of 67 and 11 of 11 planted violations.
A build whose recovery gate was always open failed two further runs, but only in the audit of the stored logs. It lost no acknowledged order, so runs of this length are weak evidence for the gate.

Four of the thirteen runs failed:

| Failure | Cause |
|---|---|
| A Python gateway's `submit` raised `KeyError` | It processed a new session's outcomes before its first resend. Fixed in 280beb5b |
| A Java gateway ended with `PROTOCOL_ERROR` after an eviction | By reading: the ingress sent stored outcomes for a session that it had ended, and the client requested more before its next logon was accepted |
| Growth to five replicas waited 83 s | Not traced. Each disk write was delayed by 5 to 40 ms, on an overloaded host |
| The results-only feed seemed to differ | The checker assumed that it has the full batch's format version. It now compares the payloads and the running hash |

One further run of the consensus ended early through an error in the fault driver, and was not checked. The first check of results expected private results from before a snapshot start, which the documentation does not promise; that rule was corrected.

A start from a quiet topic's snapshot reads every later batch: it took 2.5 s behind 64 MiB of other results, including the start of the JVM.
The same model fixed the thresholds and seeds for [the calibration bug](calibration.md#the-draws), and read the use of keys and nonces in [session tags](session-tags.md).

## The third check

A third model, which wrote no product code, extended the first recorder and checker to 83 rules, and followed the last changes of 0.4.0.
Its clients were the Java library, `submit`, `tail` and Python. One violation of each rule was planted in a real record, and all 83 were reported.
Four plants were missed at first: one record lacked the period that its rule judges, and three plants were wrong.

### The final runs

Both ran on **b81ccac7**, after the code freeze, with the small-host settings, and passed every rule that they exercised.

| | Three replicas | Five replicas |
|---|---|---|
| Submissions; acknowledgements | 339,666; 160,276 | 314,667; 197,430 |
| Deliveries; private results | 360,643; 7,179 | 362,468; 7,823 |
| Refused as `OVERLOADED` | 75,634 | 104,728 |
| Old; empty disks | 1; 3 | 3; 1 |
| Largest spread of on-time deliveries | 1.82 ms | 1.82 ms |
| Only in this run | A forced recovery, and 268 signed checkpoints | A kill of every node |

Each also had kills, pauses, a partition, a replaced replica, an overload, a majority with blocked writes, and an ingress that crashed in a long outage.
The forced recovery kept a lagging disk on purpose. It lost 2,393 acknowledged orders and results, all above the `kept_sequence` that it reported.

### All runs

Sixteen runs recorded 6,230,395 submissions. **Outside a forced recovery or restore, no order was lost, moved, duplicated or inverted beyond its bounds.
No feed differed, and no private result leaked or was missing.**

| Subject | Faults | Result |
|---|---|---|
| Loss of disks | Three forced recoveries and one restore, under load | `kept_sequence` was exact, and no client of the old epoch continued in a lost history |
| Membership | Thirteen replaced nodes, growth to five replicas and a return to three, among random faults | No violation |
| Catch-up of edges | Five forwarding edges with spools of 64 MiB | No violation |
| [Logged retention](logged-retention.md) | Every disk replaced while the export failed, unequal limits, and a segment damaged on every replica | No segment was deleted before its export. `log accept-loss` was refused while a replica was down or a copy was intact |
| Rolling upgrade | Nodes restarted on either of two builds, and the leader lost its disk during `upgrade finalize` | No violation |
| [Signed recordings](signed-checkpoints.md) | Random faults | The checker's own code verified 3,783 checkpoints. The ordering feed had no payload or seed |

Three of the sixteen failed through errors of the fault driver: a wrong argument, damage to a segment that was still unwritten, and the earlier release's command after an upgrade.
A seventeenth ended early through another, and was not checked.

| Finding | Now |
|---|---|
| A recording that was edited, and signed again with a removed relay's key, passed `verify --ca` | `verify` names the signers, and rejects it with `--signers`. Without that option it still exits with 0, because a certificate has no role |
| By reading: ranges of two epochs could be joined, and Python did not report that a recording lacks the orders' payloads | `verify` prints the epochs. Python checks continuity, and needs `includes_ordering` |
| A right clock with a true report was flagged for 2.7 s after its first logon, in one run | [A cause with that symptom](bugs/growing-delay-flags-good-clocks.md) is fixed. The run's probes were not recorded |
| In overloads, 16,305 and 392 orders of honest clocks were refused as `CLOCK_OUT_OF_RANGE`, light senders' too | Open. The refusal is explicit and fits the 1 s limit of a bound, but its reason misleads |

All processes shared four cores, at 1,200 to 4,000 orders a second outside the overloads. Most deliveries were marked late, and a recovery took up to 49 s,
so this check says nothing about latency or the share of refusals. Kills were SIGKILL, not power loss, and the load made no exact ties.
