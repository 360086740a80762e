# What excuses a miss in the benchmark

**Problem.** Spread and refusals depend on the machine, so the checker must tell a stalled host from a slow service. It took the longest CPU wait of any thread in a second,
the service's own included, and excused twice that share of the misses for four seconds. On 32 idle cores that share was nearly always 100%, so [nothing could fail](bugs/stall-share-excuses-every-miss.md).

| Option | Result |
|---|---|
| A share for each second, without the service's threads | Not tried: a load thread that is busy half of the time would still excuse a delay of any length, for any client |
| A probe pinned to each CPU | Not tried: it would preempt every polling thread 1,000 times a second, and a service thread that does not yield would delay it and excuse itself |
| One sleeping probe, always counted | Tried. On an otherwise idle machine it was late for 55 to 80% of some seconds, probably behind the run's own compilers and background threads, which is the old mistake again |
| Store the misses, and compare them after the run | Not tried: a collapsed run has hundreds of millions |
| **Intervals for each host and client thread, given to the checker before the events** | Chosen. Each miss is compared when it is read. The probe counts only while other programs use the CPUs, or from 50 ms on |

Linux counts steal time in units of 10 ms, so a stall of 3 ms shows only sometimes, and is then placed within 30 ms. A small limit for unexplained misses therefore remains, and
on a host with several percent of steal time, short misses are excused for much of the time. [The reference](../docs/reference/benchmark-report.md#promises-that-are-not-judged) has the rules.

At first any lateness of 0.5 ms excused any refusal. A gateway thread at the peak is that late for about half of its frames, so a planted `CLOCK_OUT_OF_RANGE` for a fifth of one gateway's orders passed as explained.
Now only `WINDOW_CLOSED` is explained by a short stall, of half of `max_window`.

A participant thread serves several firms in turn, so all of its uninterrupted work counts as a stall. A slower client library would therefore be excused there, and show only in the spread's figures.

**Tests on real processes** no longer require the promises that depend on speed, and `demo` does not judge them. The checker's own tests cover them with planted histories.
