# Open: some gateways get no outcomes after a failover at the limits

Found by the independent model tester of [the fix of the leader's heap](many-gateways-exhaust-replica-heap.md), in one run on real processes of a busy host.

**Symptom.** 4,096 gateways were logged on, most of which never confirmed, with a snapshot of 64 MiB and 100,000 topics. The leader was paused twice, 7 s apart.
From the second failover on, 339 gateways received no outcome for the remaining 34 s, of which the last 25 had no load. Some of them do confirm. They stayed logged on, and every node was ready.
15,423 of their orders are in the feed without an acknowledgement. No acknowledged order was lost.

**Cause.** Not traced. The new leader was silent for over 300 ms several times, so every worker reconnected repeatedly, and the leader restarted its resends each time.
The gateways' ids follow a pattern that would fit one worker. No ingress logged a skipped outcome, and none retained a fragment. `OutcomeDispatcher` and `OutcomeResend` are the lead.

**Attempts.** None.

**Test.** None yet.
