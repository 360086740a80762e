# A leader that loses CPU time answers late, and commits too little

**Open.** Found in [the full job](../full-job.md), in two of four unreduced runs.

**Symptom.** The leader's host lost 25 to 55% of its CPU time for some seconds. Outcomes then took up to 6 s, and for 10 to 15 s three quarters or more of the orders were refused as `OVERLOADED`.
The target is 500 ms, with 90% of the best goodput. Nothing was lost.

**Cause of the delay.** `OverloadDetector` counts as overload only what exceeds the highest recent rate, which decays in 20 s, so that a failover's backlog is not refused. A lasting loss of capacity
therefore queues for seconds first, and each refusal is logged behind that queue. On one machine, with four fifths of the sequencer thread's CPU taken at 900,000 orders a second, the first refusal arrived after 17 s.

**Not explained.** In one run the goodput kept falling while the steal time fell to 15%, and the leader's collector took 0.5 to 0.9 cores. On one machine the goodput stayed near 400,000 a second, with 120 MB of live objects.

**Not tried.** Lowering the highest rate while the leader commits steadily below it with a backlog; and moving the leadership to a replica whose host has less steal time.

**Test.** An expected failure in `CpuShortageTest`, in which outcomes take 4 s.
