# Open: a flood of alternating cancels and new orders delays other firms

Found by an independent model tester. It is a regression of the [fix for mixed frames](mixed-frame-refuses-permitted-orders.md).

**Symptom.** A firm without a rate limit was suspended with `--allow-cancels`, and alternated cancels and new orders at about a million a second. On 4 CPUs of a busy host, another firm's longest latency in five rounds was
0.34 to 2.18 s, against 0.06 to 0.24 s in three rounds of 0.4.0, whose fourth timed out. With groups of 1,000 equal orders it was 0.07 to 0.20 s. No order of the other firm was refused.

**Cause.** `RunSplitter` makes up to 5,400 runs of one frame, against 32 in 0.4.0. The gateway protocol needs an outcome block for each, which the leader writes, stores and sends. On 4 idle CPUs at a million orders a second,
the sequencer took 41 to 43% of a core, against 18% with groups of 1,000. The flood is therefore an overload at a lower rate than other orders are, and delays others as any overload does.

**Attempts.** [Overload control now follows the present capacity](../overload-capacity.md), and the leader is faster. Together they shortened the delay, but did not remove it.
Each row has three clusters and three floods of 5 s, at one to two million orders a second, on 4 CPUs that are shared with eight busy loops.

| Version | Another firm's longest wait: alternating | In groups of 1,000 |
|---|---|---|
| Before | 1.1 to 2.6 s | 0.15 to 0.37 s |
| With both changes | 0.44 to 0.94 s | 0.25 to 0.33 s |
| The same, with a later rule for late slots | 0.42 to 1.5 s | 0.22 to 0.38 s |

On 8 idle CPUs it was 23 and 65 ms at a million a second, against 47 ms in groups. No order of the other firm was refused.
A cap on runs would refuse permitted cancels again, and was not built. A rate limit for the firm bounds its accepted cancels, and so its runs.

**Test.** `AlternatingFloodTest` is an expected failure. It limits the path to the leader in virtual time, so that the runs' headers make an overload of a flood that is none in groups.
