# A learner that lagged by more than 15 ms did not become a voter

**Symptom.** In a record check, growth from three replicas to five waited 83 s while each disk write was delayed by 5 to 40 ms. That run was not traced; the cause below was found by reading.

**Cause.** A learner counted as caught up only if it had the commit position of one heartbeat interval ago, and growth needs two such learners at consecutive checks. Under load, a learner
with a longer round trip or write never qualified. That also blocked `member replace` and a spare's takeover.

**A wrong guess.** A simulated write latency of 40 ms did not reproduce it, because a simulated write includes every record that arrives during it. A delay of 30 ms on the learner's link did.

**Fix.** The leader measures how long the learner takes to reach a commit position, and allows the election timeout.

**Test.** `MembershipTest.growsToFiveOnlyIfLearnersLagByLessThanElectionTimeout`.
