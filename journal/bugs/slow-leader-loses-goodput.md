# A leader that loses CPU time answered late, and committed too little

Found in [the full job](../full-job.md), in two of four unreduced runs.

**Symptom.** The leader's host lost 25 to 55% of its CPU time for some seconds. Outcomes then took up to 6 s, and for 10 to 15 s three quarters or more of the orders were refused as `OVERLOADED`.
The target is 500 ms, with 90% of the best goodput. Nothing was lost.

**Cause of the delay.** `OverloadDetector` counted as overload only what exceeded the highest recent rate, which decayed in 20 s, so that a failover's backlog was not refused. A lasting loss of capacity
therefore queued for seconds first, and each refusal is logged behind that queue. It then admitted at that stale rate. A backlog that stood at the present load was never shed.

**Cause of the low goodput.** In a backlog a batch covered only 3 ms, however few orders that was, so shedding left the cost for each batch and gateway. That is fixed separately: the leader reads far enough ahead to fill each batch.
The full job's collector load of 0.5 to 0.9 cores was not reproduced.

**Fix.** [A backlog that grows or stands while the leader commits is overload](../overload-capacity.md).

**Test.** `CapacityLossTest.lossOfReplicaCpuIsAnsweredQuickly` and `lossOfHalfTheCpuNearCapacityKeepsGoodputAndLatency`, and `CapacityChangeTest`. With real processes at 1.5 million orders a second, and a third of that capacity missing, the slowest outcome took 436 ms, against 4.7 to 4.9 s in 0.4.0.
