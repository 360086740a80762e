# A firm gained a burst at each worker

Found in the project's own runs with [misbehaving firms](../misbehaving-firms.md). A gateway that moved between workers
exceeded its rate limit by one second's orders at each.

**Cause.** Each worker started a gateway with a full token bucket, and charged the orders that were sent elsewhere only from
the gateway's second session there.

**Fix.** A worker reports the gateway sequence up to which the bucket admits orders, at the logon and four times a second. The
leader passes the latest report to the next worker. A sequence number also charges the orders since the report, and
charges a resent order once. It costs four short messages a second for each gateway that has a limit.

An independent model tester of this fix found that refused orders were charged too, since they take sequence numbers. A refusal now
makes a report due within 10 ms, or at the session's end (`refusedOrdersDoNotConsumeBurstOfNextSession`).

**Orders without a limit** are not reported. An independent model tester of the fix showed that they emptied the bucket once the limit was restored.
The charge beyond the reported burst is now at most the rate's share of one report interval (`RestoredRateLimitTest`).

**Not built.** An empty bucket at a new worker would refuse an honest gateway's resent orders. A bucket on the leader would count
a backlog as a burst.

**Limit.** Reports are not logged, so a gateway that has no session under a new leader starts there with a full bucket.

**Tests.** `AdmissionLimitsTest.grantsNoSecondBurstAtAnotherWorker` and `refusesNothingWithinLimitAcrossMove`.
`limitsGatewayThatAlternatesBetweenWorkers` had expected the second burst.
