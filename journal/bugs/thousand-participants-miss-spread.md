# Open: 1,000 participants on one machine miss the spread target

Found by a model that ran `bench` on 0.4.0, on an idle machine with 32 cores; one run each.

**Symptom.** At 264 orders a second to 997 participants, 48% of the deliveries were late. At 63,000 a second to 1,009 participants on long paths, 67% were. One participant led by 0.5 to 0.7 ms.
[`fanout.toml`](../../docs/reference/performance.md#participants-and-misbehaving-firms) had 83% late.

**Cause.** Not traced. The participants share a few threads, and the machine with every node. Six threads that only send one message to 1,000 loopback sockets need 1.3 ms of the 2 ms.

**Fix.** None was attempted.

**Test.** None. A simulation would need the CPU costs that have not been traced.
