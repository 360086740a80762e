# The peak rate on one machine regressed

**Problem, still open.** Delivery, the estimator, the frame controller, ingress health, CPU assignment and the harness were
rewritten together, and each was tested at low rates or in virtual time. Together they do not hold `peak.toml`.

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
  which is slow on these machines. It now grows beyond 256 MiB only for a reader that is behind or has left.
- The frame interval stayed at 8 ms in every run, the floor of the controller's rate. Lateness now stretches it to at most four
  times `frame_interval`.
- A cold cluster acknowledges about half of the load for several seconds, and its compilers wait for the five or six shared CPUs.
- In a backlog, gateways end up on fewer ingresses, handovers time out, and the resent orders deepen the backlog.

**The two changes are not shown to help.** Three runs, on a third machine with waits of 250 to 312 s in 76 to 89 s, refused 16 to 26%
and never left the backlog for long. One run on a fourth, otherwise idle machine refused 8%, with a p50 of 1.1 s. No ingress was excluded
there, so the gateways moved for another reason. Without pinning it was worse (15%, 8.2 s). That run had no allocation stall,
but one process collected 200 times.

Next: alternate them with `039b1d6`; stop moving gateways during a common backlog; check whether
the warm-ups still compile the order path.
