# Open: a cold cluster sheds the first second of the peak load

Found by a developer (a model), in [alternating runs](../cost-of-speed-work.md#what-got-worse) and in [the full job](../full-job.md#eighth-question).

**Symptom.** Two of five runs of `peak.toml` refused 119,026 and 196,758 orders as `OVERLOADED`, the second on a quiet host and all in its warm-up. The earlier build refused none in those pairs. Three of four runs of the full job shed 0.1 to 1.2% of their warm-up.

**Cause.** Not traced. [Overload control](../overload-capacity.md) probably takes the step from no load to the peak for a surge, while the leader's code is still cold.

**Attempts.** None.

**Test.** None. Virtual time has no cold code.
