# Some gateways got no outcomes after a failover at the limits

Found by the independent model tester of [the fix of the leader's heap](many-gateways-exhaust-replica-heap.md), in one run on real processes of a busy host.

**Symptom.** 4,096 gateways were logged on, most of which never confirmed, with a snapshot of 64 MiB and 100,000 topics. The leader was paused twice, 7 s apart.
From the second failover on, 339 gateways received no outcome for the remaining 34 s, of which the last 25 had no load. Some of them do confirm. They stayed logged on, and every node was ready.
15,423 of their orders are in the feed without an acknowledgement. No acknowledged order was lost.

**Cause.** The new leader was silent for over 300 ms several times, so the workers reconnected repeatedly. When a planned move times out, `OrderStreams` closes the previous session with one message, which a reset link loses.
That session then stayed open and placed orders, whose outcomes went to its successor. The tester reproduced that in virtual time, also on the preceding builds.

The real run's logs do not record sessions, but they fit. The five affected gateways that they name were on the same worker after the second failover as at the end, both of those workers lost the leader three times after it,
and the clients that the checker lists had recorded no failed session.

**Wrong guesses.** The resends after a failover, and the leader's forced confirmations.

**Fix.** The leader repeats those closes when the worker resumes. [Other lost messages](lost-close-ends-live-session.md) needed their own fixes.

**Test.** Three cases of `OrderStreamTest.closesPredecessorWhoseLinkIsResetAroundOverlapTimeout` failed first.
`LostSessionMessageTest.clientThatAbandonsMoveAfterLostCloseGetsEveryOutcome` shows the whole symptom with the Java client: without the fix it stayed logged on, with over 3,200 placed orders that had no outcome after 20 s.
Another model tester repeated the real run once with the fix. It had four pauses of the leader, and none of 17,745,561 orders lacked its outcome.
