# A step after a frame's probe was not covered

**Found** by an independent model tester of the clocks.

**Symptom.** Without a reported bound, an order that was stamped after a 3 ms step, but sent with the probe before it, had a bound of 163 µs.

**Cause.** The client covered such a step by reading the bound again, which says nothing if there is none.

**Fix.** The client marks that frame as unobserved.

**Cost.** The frame's orders are refused as `CLOCK_OUT_OF_RANGE`.

**Test.** `ProbeSamplerTest.ordersWithoutBoundAreUnobservedOnlyIfStepFollowsProbe`.
