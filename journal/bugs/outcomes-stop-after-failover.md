# Some gateways got no outcomes after a failover at the limits

Found by the independent model tester of [the fix of the leader's heap](many-gateways-exhaust-replica-heap.md), in one run on real processes of a busy host.

**Symptom.** 4,096 gateways were logged on, most of which never confirmed, with a snapshot of 64 MiB and 100,000 topics. The leader was paused twice, 7 s apart.
From the second failover on, 339 gateways received no outcome for the remaining 34 s, of which the last 25 had no load. Some of them do confirm. They stayed logged on, and every node was ready.
15,423 of their orders are in the feed without an acknowledgement. No acknowledged order was lost.

**Cause.** The new leader was silent for over 300 ms several times, so the workers reconnected repeatedly. When a planned move times out, `OrderStreams` closes the previous session with one message, which a reset link loses.
That session then stayed open and placed orders, whose outcomes went to its successor. The tester reproduced that in virtual time, also on the preceding builds. That it caused the real run's symptom is an inference.

**Wrong guesses.** The resends after a failover, and the leader's forced confirmations.

**Fix.** The leader repeats those closes when the worker resumes.

**Test.** Three cases of `OrderStreamTest.closesPredecessorWhoseLinkIsResetAroundOverlapTimeout` failed first. The real run has not been repeated, so the bug stays among the known issues.
