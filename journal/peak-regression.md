# The peak rate on one machine regressed

**Problem.** Delivery, the estimator, the frame controller, ingress health, CPU assignment and the harness were
rewritten together, and each was tested at low rates or in virtual time. Together they did not hold `peak.toml`.

Runs of 13 s on 32 vCPUs. "Wait" is the time that the vCPUs waited for their host, in seconds.

| Alternating on one machine | Wait | Latency p50, ms | Window p50, ms | Frame interval, ms | Refused in the warm-up | Gain |
|---|---|---|---|---|---|---|
| `e8c3041` | 55, 1, 1 | 9.4, 5.7, 7.2 | 3.6, 3.3, 3.2 | 2 to 3 | At most 10,000 | 0.99 to 1.00 |
| `039b1d6` | 16, 7, 1 | 2,240, 421, 41 | 310, 36, 18 | 8 to 13 | About 3 million | 0.39, 0.27, 0.55 |

| One run each, on a second machine | Wait | Latency p50 / p99, ms |
|---|---|---|
| `e8c3041`, whose participants fell into replay | 46 | 4,830 / 6,110 |
| New code | 2 | 2,740 / 4,710 |
| Without the threaded clients | 2 | 1,690 / 2,500 |
| The same, with a spool of 128 MiB | 1 | 25 / 332 |
| Threaded clients that do not poll, and that spool | 0 | 31 / 175 |
| Threaded clients as usual, that spool, and 8 entries in flight | 0 | 32 / 99 |

**Wrong guess.** The six polling threaded clients were the first suspect. Removing them did not help. Earlier runs on a machine
that was also building were useless, because pinned threads shared their CPUs with the builds.

**What was seen.**

- With a large spool the participants' lag grew steadily. The likely cause is that it touched 88 MB of new memory a second,
  which is slow on these machines. It was changed to grow beyond 256 MiB only for a reader that is behind or has left.
- The frame interval stayed at 8 ms in every run, the floor of the controller's rate. Lateness now stretches it to at most four
  times `frame_interval`.
- A cold cluster acknowledges about half of the load for several seconds, and its compilers wait for the five or six shared CPUs.
- In a backlog, gateways end up on fewer ingresses, handovers time out, and the resent orders deepen the backlog.

**The two changes are not shown to help.** Three runs, on a third machine with waits of 250 to 312 s in 76 to 89 s, refused 16 to 26%
and never left the backlog for long. One run on a fourth, otherwise idle machine refused 8%, with a p50 of 1.1 s. No ingress was excluded
there, so the gateways moved for another reason. Without pinning it was worse (15%, 8.2 s). That run had no allocation stall,
but one process collected 200 times.

## The causes

Each thread's running and waiting time, and a profile of every process, found several causes that reinforced each other. Rows are
single runs of 13 s on the development machine, and each includes those above it, so no gain is isolated. `e8c3041` had 5.8 / 18.7 ms there.

| Change | Latency p50 / p99, ms | Refused in warm-up | Frame interval, ms |
|---|---|---|---|
| None | 95 / 1,260 | 2.2 million | 8.1 |
| Replies stay rare at a long interval; threaded clients confined by hand | 9.5 / 132 | 436,000 | 2.4 |
| No suspension of pinning for starved threads | 64% refused | 8.0 million | 8.4 |
| A node is ready, and confined, only after its warm-up | 1,650 / 2,710 | 925,000 | 2.4 |
| Less inlining; gateway clients sleep instead of spinning before a frame | 12.8 / 45 | 428,000 | 3.4 |
| Cached digests in the harness; a utilization target of 80% | 8.6 / 53, and a collapse in the next run | 4,135 | 2.0 |
| No uncommon traps; idle pollers yield | 6.8 / 24 | 150 | 2.0 |

- **A positive feedback.** Replies were spaced by the present frame rate. At 8 ms every outcome was sent at once, which took 44% of
  a worker, and that utilization kept the interval at 8 ms.
- **The warm-ups had not ended** when the load began, because a node was confined to five shared CPUs from its start.
- **Real load invalidates the warm-up's code.** C2 then needed 31 to 37 s of CPU with less inlining, and 23 s without uncommon traps. In
  the collapse, the ingresses stalled after their first lost connections, and gateways timed out. Handshakes then queued for longer than the
  connect timeout of 1 s, so almost none completed. That timeout now doubles. [An earlier entry](recovery-load.md) rejected the trap limits for
  slowing the merge by a quarter; that is 40 µs. The load generator does without them, because its checker was a third slower.
- **Yielding** was rejected in [transport.md](transport.md) as a way to detect a shared core. It is now used only to let another thread of the
  same CPU run. A host's tree threads therefore share one CPU, the threaded clients another, and the log's writer that of consensus.
- **The threaded clients' process collected continuously,** because its recorders held 384 MB of a 448 MB heap.
- **Participants that had fallen apart each computed SHA-256,** so eight on one thread could not even follow the feed.
- **The disk's interrupts arrive on the last CPU,** which had a participant thread. It now stays shared.

**Wrong guesses.** Idle priority for the checker and the compilers changed nothing when it was switched every 2 s within a run.
Two relay workers instead of four held the live feed, but could not catch up. Huge pages took 12 µs for each 4 KiB when first
touched, against 2 to 3. Builds at idle priority still ruined pinned runs, of `e8c3041` too, because Linux schedules sessions as groups.

## The spool's memory

| Rule | Result |
|---|---|
| Grow for a minute after any reader left or lagged | The harness's probe leaves all the time, so it always grew |
| Grow from the position of each firm | When all 32 participants returned after 10 s, 16 needed a batch just before the oldest. They read old history at 15 MB/s each, and never reached the spool |
| Always grow; the tree thread allocates if no chunk is ready | With growth on a new virtual machine, latency p50 was 0.4 to 3.0 s in five of five runs |
| **Always grow, on a thread of its own; the tree thread reuses the oldest chunk instead of waiting** | 16 ms in two of two runs on such a machine, with frames over TLS |

When all 32 catch up together, the harness's four participant threads are the limit, at about 800 MB/s each: a third is the socket
read, and a fifth the decryption. The lag fell by 0.13 s a second.

## A full restart at the peak rate

The replicas elect a leader 2.2 to 3.5 s after their start, and the cold leader then sequences about 2.2 million orders a second, so
the backlog of 4 s did not shrink. It is now shed. With only nine CPUs for the three starting replicas, the leader stalled, and 20
million orders were refused; the launcher now lends them the CPUs that are idle in an outage. A leader that paused for 0.6 s evicted every
ingress before its handshake ended, which refused 3.3 million orders. Evictions now wait for as long as the leader's own stall.

## The layout of the benchmark's threads

Six gateway threads and four relay workers gave 10.1 / 263 ms on a noisy host. Seven and three gave 75 / 1,800 ms, so the first stays.
Alternating with `e8c3041` on a quiet host, commit `7e6a1d6` had the same median latency, 8.0 against 8.1 ms, and twice the p99, 36
against 17 ms.
