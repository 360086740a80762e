# A firm gains a burst at each worker

## How it showed

Found in the project's own runs with [misbehaving firms](misbehaving-firms.md). A gateway that moves between workers
exceeds its rate limit by one second's orders at each. Floods of connections and late frames also slow other firms.

## Cause

Workers share no state. Each starts a gateway with a full token bucket, and charges the orders that were sent elsewhere
only from the gateway's second session on.

## Fix

None yet: this bug is open. The bucket's level must follow the gateway through its logon.

## Test

`AdmissionLimitsTest.grantsNoSecondBurstAtAnotherWorker`, an expected failure. The slowing of other firms depends on
real CPU time, so it has no deterministic test.
