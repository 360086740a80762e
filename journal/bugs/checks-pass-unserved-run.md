# `bench` and `acceptance` passed a run that served nobody

Found by a model's review of the checker. Runs with 666,000 punctual orders refused as late, and with 84% of the deliveries
late, printed "No promise was broken".

## Cause

The checker accepted every explicit refusal and every delivery that was marked late. Flags and inversions of reported bounds
were only figures. These promises assume spare capacity, and the checker knew nothing about the host's.

## Fix

Each load process measures its host's stalls once a second, from the kernel's counters and its own threads' lag. A promise
now has [three results](../../docs/reference/benchmark-report.md#promises-that-are-not-judged): it held if nothing missed it, it is
broken if the misses exceed what stalls and faults explain, and otherwise it is not judged.

Several exemptions covered the whole run, and now cover only their cause.

| Exemption | Was | Is |
|---|---|---|
| Injected round trip | The run's longest, for every order | The gateway's own, while it is injected |
| Lead of market time | The run's largest | The largest in the neighbouring seconds |
| `HALTED` | Any gap in the feed, which a wrong halt causes itself; not checked in `bench` | A fault that can silence every edge relay |
| A recovered clock's penalty | A quarter of its peak, checked once | 8 µs, checked to the end |
| A client with a fault | Never judged | Judged again after its recovery |
| A typical declared bound | Twice the reported one plus 5 ms; no limit without a report | Plus 1 ms; 5 ms without a report |
| Spread of on-time deliveries | Plus the first one's compensation and clock bound | None |
| `OVERLOADED` | Any slow outcome, including that refusal | A slow acknowledgement, or a fault that delayed the refusal |
| Uncertainty of true time | Unlimited | Beyond a limit, the check is not judged |

The demo once exited with 1 and `declared_bound` at a load average of 100. Queues widen causal bounds by design, so that
check now leaves out the seconds with stalls.

## Options that were rejected

| Option | Reason |
|---|---|
| Fail on any miss | On a busy machine, 1 to 29% of the demo's deliveries were late, with threads waiting for a CPU for up to 97% of a second |
| Excuse a miss by the service's own latency or late marks | A defect would excuse itself |
| A sleeping probe thread on each CPU | It would preempt the polling threads that the benchmark times |
| Count every wait for a CPU | Polling threads that share a CPU waited for 85% of each second on idle cores, in turns of 3 to 25 µs, so nothing was judged. With 50 µs deducted for each turn, a light run has 3 to 4% |
| Compare each miss with a single wait | The kernel gives only each thread's total wait |

## Cost and limits

A run lasts up to 1 s longer, and syncs one byte ten times a second. A defect that causes few misses, or lasts under three seconds, is
reported as not judged and does not fail the run. So is any number of misses on a host that stalls for half of each second.
`OVERLOADED` with a real backlog is not judged either: no counter shows that a polling thread is saturated. Calibration and
win ratios remain figures.

## Tests

`UnservedRunTest` and `CapacityDependentPromiseTest` plant each miss in a recorded history. `PlantedBugTest` plants them in real
processes under the default settings.
