# Parallel tests

## Problem

`bin/test` ran everything in sequence, and took 30 minutes on 32 cores. The target is 12 minutes, with
the same tests. All figures here are single runs on a 32-core AMD EPYC virtual machine that other builds
and tests shared, so an idle host should be faster.

A first run, with the modules side by side on 4 to 10 CPUs each, showed two kinds of work:

| Work | Cost | Longest items, in seconds |
|---|---|---|
| Computation: the model, lint, and tests in virtual time | About 3,800 CPU seconds | `SystemSimulationTest` 199, one model configuration 161, `TimeSynchronizerTest` 100 |
| Real processes: `cli`, `tools` and Python | About 1,040 seconds on 4 CPUs | `OperationsTest` 195, `BenchCommandTest` 137, `PlantedBugTest` 111 |

Computation can share CPUs. Nodes cannot: they poll, have real timeouts, and select code paths by the
number of CPUs that they see.

| CPUs | Behaviour from that count |
|---|---|
| 6 | Busy polling, and the production JVM options |
| 8 | A large host's timeouts, and warm-up |
| 24 | Pinned threads ([at first from 16](cpu-pinning.md#a-whole-cluster-on-16-cpus)), and the demo's load of a million orders a second |

Ports needed no change, because `PortAllocator` locks its blocks across processes.

## Options

| Option | Result |
|---|---|
| `mvn -T` alone | Not run. A module waits for its dependencies' tests, and the slow modules form one chain: `log`, `server`, `cli`, `tools` |
| Surefire's `forkCount` for everything | Not run. All forks see all CPUs, so concurrent clusters would pin their threads to the same ones |
| 4 CPUs for each group of process tests | The fastest: every group passed within 360 seconds. Rejected, because no test would cover polling, warm-up or pinning |
| All process tests on 16 CPUs | Not run. Only two groups fit, and the computation needs one of them for 5 minutes |
| 8, 8 and 16 CPUs, then the demo on 32 | Chosen |

One build is shared by several Maven processes, each under `taskset` with its own class pattern. The
profile `test-part` stops them from rewriting it. `unit` is defined as the complement of the other patterns,
so every class runs once. The cost is that the clusters of `cli`, `operations` and `tools` do not pin
their threads. Only the demo's does.

## Result

`.ci/run` in a fresh clone passed in 750 seconds, at a median load average of 54. The host used at most
49 GiB of memory.

| Part | Seconds | CPU seconds |
|---|---|---|
| `build` | 24 | 126 |
| `lint` | 312 | 384 |
| `model` | 326 | 859 |
| `unit` | 309 | 2,044 |
| `simulation` | 340 | 687 |
| `bench` | 152 | 3,892 |
| `python` | 56 | 354 |
| `operations` | 376 | 2,190 |
| `tools` | 265 | 1,599 |
| `cli` | 461 | 2,410 |
| `archive` | 75 | 928 |

The critical path was `build`, `operations`, `tools` and `archive`. `LogOperationsTest` (61 seconds) then
moved from `operations` to `cli`, which by these figures shortens that path to 680 seconds.

The reports name all 2,463 Java tests of the first run, each once, and one that was added in between.

Short-lived JVMs spent most of their CPU time on optimizing compilation and garbage collection. Limiting
them to the first compiler tier, with a stop-the-world collector, gained by itself:

| Tool | CPU seconds before | After |
|---|---|---|
| Error Prone and NullAway | 710 | 311 |
| The Java formatter | 54 | 24 |

## What failed

- A wrong guess was that process tests are faster on more CPUs. `OperationsTest` took 195 seconds on 4
  and 310 on 8, and `PlantedBugTest` 111 and 195. The probable cause is that each node warms up from 8.
- `mvn jar:jar surefire:test` cannot test an existing build, because Maven 3.8 then does not resolve the
  modules' test jars.
- On two CPUs of the loaded host, `BenchCommandTest.keepsEveryPromiseUnderEveryFault` failed once:
  trading stopped for good when one follower's disk was wiped, 4.6 seconds after another had restarted with an
  old disk. The guess that two of three replicas had lost their state was wrong: the log resumed in each of 385 simulated timings,
  of which `SuccessiveDiskLossTest` keeps four. A repetition beside other load stopped in the same way, and its logs show that
  no restarted replica had written a line when the benchmark gave up, 23 seconds after the last restart. The first start had taken 24 seconds
  to that line. The replicas were thus still starting. The original run, which kept no logs, also reported
  [two `late_accepted` orders](bugs/unlimited-raise-to-watermark.md).
- Under the same conditions, `PlantedBugTest.reportsEarlyKeysUnderWideClockBoundMissingReplayAndCrash` failed
  once: the report lacked the exit of the ingress that the test kills. The test found that process by the end of its
  command line, which the JDK truncates at 4,096 bytes, and this checkout had a longer path. It now reads `/proc`.
