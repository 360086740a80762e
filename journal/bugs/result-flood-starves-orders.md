# Open: a publisher's flood delays other firms' orders without limit

Found by an independent model tester of the limits, on real processes of 0.4.0. It defeats [the limit on queued results](publisher-burst.md).

**Symptom.** A publisher sends 16-byte results in 100,000 topics as fast as backpressure allows. Orders at the other ingress wait 8 to 15 s instead of about 0.3 s, and in one run 24,000 were then refused as `OVERLOADED`.
With 16,000 topics they waited 1.4 s, and at the publisher's own ingress under 0.4 s.

**Cause.** Queued results count towards `OrderMerger.isBacklogged`, although they need no horizon. `SourceManager` then pauses every source that is 3 ms ahead of the horizon, also one with almost no orders.
So the horizon gains about 3 ms for each batch, while a batch of results takes over 10 ms once the topics exceed the 32,768 of `StreamTable`.

In simulation the wait grows without limit only if the leader polls the publisher's worker first, which refills the backlog before the other is read. In the opposite order it stayed under 0.5 s.

**Fix.** None was attempted.

**Test.** `OpenOverloadBugsTest.slowLeaderAnswersOrdersBesideResultFlood`, an expected failure, in which an order has waited 2.4 s after a flood of 3 s. Virtual time does not pass while results are labelled, so the test sets the duration of a batch.
Its control, with the same slow leader and 20,000 results a second, passes.
