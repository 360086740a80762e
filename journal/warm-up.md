# Taking load in a cold JVM

## Problem

In an early run at 2 million orders a second, about 400 of 600 gateways lost their connection in the first second. A
node that restarts under load meets the same conditions, and a full restart has five seconds.

Unless stated otherwise, figures are from the 32-core development machine while other jobs kept its load average between
10 and 65. Compare only figures within one table.

## Where a start spends its time

A replica restarted into an idle cluster was ready after 2.05 s and had used 8.2 to 8.5 s of CPU: C2 2.9 to 3.5 s, C1
1.7 s, the main thread 1.6 s and TLS handshakes 0.7 s. So the JIT is most of the cost, and no single library dominates
the main thread (an ingress: JVM 0.25 s, TOML parser 0.18 s, certificates and TLS 0.14 s).

## Option 1: the JDK 25 AOT cache (rejected)

The guess was that method profiles from a training run would let every node compile its hot path at start, and that a
follower would compile the leader's code before it ever led. Commit `e047b43` has the whole attempt: a cluster embedded
in one JVM, a training load with restarts, class preloading and the launcher's cache handling.

| Restart to ready, three runs each | No cache | Cache trained on that role |
|---|---|---|
| Replica | 2.40, 2.53, 2.11 s | 2.36, 1.71, 1.51 s |
| Ingress | 2.27, 1.98, 1.67 s | 1.62, 1.31, 1.31 s |
| Relay | 2.28, 1.91, 1.55 s | 1.72, 1.34, 1.25 s |

That gain is only class loading. The guess was wrong twice:

- With ZGC, `-Xlog:aot` reports "Using AOT-linked classes: false", and no profile is used: `jcmd Compiler.codelist`
  showed 2,708 methods at tier 3 and 4 at tier 2 on a follower. With G1 or Shenandoah the classes are linked.
- With Shenandoah the profiles are used (2,986 methods at tier 2, 104 at tier 3), but nothing is compiled before it
  runs. An idle follower had no compiled method of `OrderMerger`, even with its class initialized.

Training took 21 s and three minutes of CPU for each build, to save about half a second of start. Not worth a second
collector or a cache to keep valid. Measure again on a JDK whose cache supports ZGC.

## The real cause: TLS without its intrinsics

One thread sending 32 KB messages to itself over loopback TLS, in a new JVM. MB/s in each 250 ms, two runs:

| | Before load | First | Second | Third | Fourth |
|---|---|---|---|---|---|
| Cold | - | 20, 13 | 68, 38 | 329, 506 | 627, 694 |
| Option 2: 12,000 small TLS round trips first | 0.9 s, 3 s of CPU | 540, 627 | 663, 762 | 881, 981 | 875, 990 |
| Option 3: `CompileThresholdScaling` 0.05 for `com.sun.crypto.provider` | - | 387, 424 | 791, 887 | 957, 1,173 | 923, 1,306 |

The AES and GHASH instructions are used only from C2-compiled code, and C2 waits for a number of calls, whatever their
size. The peak load is about 90 MB/s on each link, so for half a second a cold node cannot even decrypt its input.

Option 3 is above that rate at once, needs no code, and also covers the load generator. But a flight recording of a start
then showed 3.6 s of C2 time in that package. Option 4 lowers the threshold (to 0.01) only for the three small methods
that call the intrinsics. On an otherwise idle 8-core machine:

| | First 250 ms, MB/s | Second | Seven nodes start together: ready | User CPU |
|---|---|---|---|---|
| Cold | 22, 23 | 128, 240 | 5.99, 5.28 s | 36.8, 31.3 s |
| Option 3 | 346, 385 | 797, 759 | 6.84, 5.83 s | 43.0, 36.3 s |
| **Option 4** | 228, 232 | 678, 846 | 5.95, 5.15 s | 37.1, 31.8 s |

Option 4 is enough for the load and costs the start nothing. It is in `jvm/common.options`; a firm's JVM that receives
the full feed can use the same lines. If a JDK renames those methods, the options have no effect and do no harm.

## Not built: a throw-away cluster in each node

It would compile everything, but the one training JVM above already needed three minutes of CPU, and a benchmark starts
a dozen nodes.

## The merge

A follower never merges, so a failover put the full load and its backlog on cold code. On synthetic orders, a new JVM
needed 1,400 to 1,900 ns an order for its first 600,000 orders and 120 to 300 afterwards (generation included, on a
loaded machine); the peak rate allows 500. Each replica now merges those 600,000 synthetic orders on its model thread
when it starts, which takes about a second of one core. Its effect on a failover was not measured by itself.

## The rest of the leader

Warming the merge was not enough. With `-Xlog:class+load`, a new leader on 8 cores loaded about 170 classes, most of
them lambdas, and handled its first clock summary 68 ms after it had won. `LeaderWarmUp` now leads five short terms
through `Leadership`, with logons and a handover. The same point is reached after 13 ms.

| Outage at peak on 32 cores, ms | Leader killed | Leader cut off |
|---|---|---|
| Merge only | 223, 259, 283, 294 | 341 to 376 |
| Whole leader | 259, 227 | 312 |
| The same, with a faster merge | 199 | |

## An ingress

The market waits for every ingress that has a gateway, so a cold one delays everybody; see
journal/gateway-handover.md. `IngressWarmUp` runs two workers, a sequencer and 24 real clients over loopback TLS for
0.8 s of virtual time. That takes about 3 s of one thread, far less than the whole cluster rejected above. Stubs in place
of the network would have been quicker, but would leave the transport cold.

Orders refused in the first seconds of a new cluster at peak were 709,286 and 730,500 with neither warm-up, 93,192 with
the leader's, and 14,349 and 0 with both and a faster merge. Each figure is one run.

## Through the sequencer

`LeaderWarmUp` used to drive `Leadership` with reflective proxies for the log and the connection. It now sends messages to
a real `Sequencer`, with the ingress warm-up's log, which also loads the decoding of those messages. This was not measured
by itself. A new leader still deoptimizes much of that code (recovery-load.md).

## The first second at peak

The refusals of a cold cluster had two further causes. Pinning starved the compilers (recovery-load.md). And the benchmark
started its load 0.7 s after the last logon, in the middle of the 600 handshakes of the standby connections, which take
about 8 s of CPU. It now waits a further 3 ms for each gateway; the cluster still sees no order before the scenario. With
both changes, two runs refused 390 and 35 orders in warm-up.
