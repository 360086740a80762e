# A jump on another host refused correct clocks as out of range

Fixed. Found by an independent model tester of clients' records.

**Symptom.** Both clocks of a follower's or a relay's host jumped forward by 1.5 s. Healthy ingresses refused orders of correct clocks as `CLOCK_OUT_OF_RANGE`.

**Cause.** Until another link answers, a node's bound [includes a peer's jump](false-bound-after-jump.md), which may be its own. That entered the declared bounds, whose limit is 1 s.

**Fix.** An ingress takes at most `max_window` of that addition. A larger jump of its own clock shows in the gateway's probes, which either widen the bound [by their movement](ingress-jump-breaks-declared-bounds.md) or wait for a verification.

**Test.** `LostMarketTimeTest.jumpOfBothClocksOfAnotherHostRefusesNoOrder`.
