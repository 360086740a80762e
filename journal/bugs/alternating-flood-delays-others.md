# Open: a flood of alternating cancels and new orders delays other firms

Found by an independent model tester. It is a regression of the [fix for mixed frames](mixed-frame-refuses-permitted-orders.md).

**Symptom.** A firm without a rate limit was suspended with `--allow-cancels`, and alternated cancels and new orders at about a million a second. On 4 CPUs of a busy host, another firm's longest latency in five rounds was
0.34 to 2.18 s, against 0.06 to 0.24 s in three rounds of 0.4.0, whose fourth timed out. With groups of 1,000 equal orders it was 0.07 to 0.20 s. No order of the other firm was refused.

**Cause.** Probable, from reading the code: `OrderAdmission.splitIntoRuns` makes up to 5,400 runs of one frame, against 32 in 0.4.0, and the leader handles each by itself.
The load shedder charges each further run only its header's bytes, and limits a session only in an overload or while memory is short.

**Attempts.** None was built. A higher charge for each run needs a measurement of the leader's cost, and acts only once the queue exists. A cap on runs would refuse permitted cancels again.
A rate limit for the firm bounds its accepted cancels, and so its runs.

**Test.** None. The delay was seen only with real processes.
