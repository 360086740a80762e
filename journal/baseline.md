# The baseline

The tag `baseline` is commit f78a87d. Later versions are measured against it. It already has the
project's own Raft: the SOFAJRaft prototype (dc70afd) only elected and committed, and with it the
whole path held 0.9 million orders a second in its one run, before the merge was fixed.

`peak.toml`, in full, on a 32-vCPU virtual machine that ran nothing else. Its host is shared, and
"wait" is the time for which the vCPUs waited for the host during the run. Every run exited 0.

| Wait, s | Latency p50 / p99, ms | Spread p99, ms | Healthy refusals | Accuracy (raw 57.3%) |
|---|---|---|---|---|
| 11 | 7.2 / 19.4 | 3.9 | 0.0025% | 83.3% |
| 18 | 6.7 / 25.0 | 3.8 | 0 | 83.4% |
| 20 | 6.3 / 20.8 | 4.3 | 0 | 83.4% |
| 47 | 8.8 / 30.6 | 5.3 | 0 | 83.3% |
| 161 | 12.9 / 56 | 18.7 | 0 | 83.2% |
| 294 | 39.5 / 248 | 117 | 0.0001% | 82.9% |

The tail follows the host's contention, so a comparison means something only between alternating runs.

## What the last changes gained

Three alternating runs each, of `peak.toml` cut to 8 to 14 s unless noted.

| Change | Before | After |
|---|---|---|
| 17 polling threads instead of 24, and 60,000 frames a second a worker instead of 100,000 | Two runs collapsed; p99 210 ms | p99 37, 22, 21 ms |
| An 8 ms lookahead during a backlog, with other changes | One run collapsed; p99 20, 22 ms | p99 22, 20, 28 ms |
| Allocating the checker's queues off the timed threads (30 s) | p99 56, 21, 248 ms | p99 36, 164, 226 ms; the host's contention hid any effect |
| One collector thread and three compiler threads a node (one run each) | p99 26 ms | p99 63 ms; dropped |

**Wrong guess.** More polling threads were expected to lower latency. With nearly every core polling,
each thread that sleeps and wakes (the log writer, the JIT, the collector at a safepoint) waited
milliseconds for a core, and the backlog fed itself.

**Confirmations.** A gateway's confirmations travelled in its fragments, so behind a backlog every
replica held all outcomes since and copied them into each snapshot. They now bypass the backlog. This
was found by reading the code after a collapse, and its gain was not measured by itself.
