# A lasting backlog kept gateways from returning to their ingress

Found by an independent model tester of the limits, on real processes.

**Symptom.** An ingress restarted while the followers' disks were slow for 42 s. The gateways then stayed divided 32 to 4 instead of evenly, also 40 s after the disks had recovered.
With 4,096 gateways the surviving ingress was itself overloaded, and latency stayed at 1 to 4 s beside an idle one.

**Cause.** `StandbyTable` asks gateways to return for 30 s, but not during a backlog, and that period passed meanwhile.

**Fix.** A backlog delays the return for only the first half of the period. Extending the period instead would not end a backlog that the missing gateways cause.

**Test.** `HandoverLimitTest.requestsReturnDespiteLastingBacklog` failed first.
