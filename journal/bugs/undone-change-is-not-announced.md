# A revocation got no event if it was undone before an ingress had started

Fixed. Found by an independent model tester of the feed.

**Symptom.** After a full stop, `firm revoke` and `firm rotate --reinstate` ran without an ingress. The feed had neither event, so an engine kept the orders made with the old credentials.

**Cause.** A leader writes no batch of events until an ingress has confirmed the log, since it could take the number of a lost batch. It then announced only the net change.

**Fix.** When a registry is replaced, or an operator's halt or resumption commits, every replica queues what the feed has not announced of it. The next batch starts with that queue, and a snapshot stores it in a trailing field that 0.4.0 ignores.

**Test.** `MarketEventTest.announcesChangesThatAreUndoneWithoutIngress`, also across a failover and a snapshot. The tester of the fix found that resumptions were not queued: `AnnouncedStateTest.announcesResumptionThatIsUndoneBeforeNextBatch`.
