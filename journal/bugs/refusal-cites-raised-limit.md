# `orders` explained a refusal with a limit that had just been raised

Found by an independent model tester of the operator's tools.

**Symptom.** A firm sent 2,000 orders a second while its limit went from 100 to 1,000,000. Over 100 refusals cited 1,000,000.

**Cause.** `orders` took the limit from the registry at the refusal's position. An ingress applies a change only after its commit, and the delay has no
bound. The gateway's share had the same fault, because a firm's gateway count can grow.

**Failed attempt.** 0.3.0 named the lowest limit of the preceding second. That was wrong after a longer delay, and named a lowered limit before it applied.

**Fix.** The ingress sends the limit and the gateway count with its refusals, and the leader logs them. They take two fields that are 0 in other refusals, so no
message or block grows, and an older block reads as unknown. Logging the registry's version was rejected: retention can delete that registry, and finding it needs an unbounded search.

**Cost.** Refusals from before 0.4.0 get no figure, since their log cannot prove one. A leader whose table of runs is full merges refusals under different limits, and then logs none.

**Test.** `HistorySearchTest.refusalHasAppliedRateLimitLongAfterChange` and `refusalOfEarlierReleaseHasNoRateLimit`, `SequencerTest.consecutiveRefusalsKeepTheirRateLimits`,
and `SupervisionTest.explainsRefusalWithTheLimitInForce` with real processes.
