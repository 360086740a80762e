# A removed node could stop the market through a starting replica

Fixed. An independent model tester of the operator's tools read it as a lead, and a simulation confirmed it.

**Symptom.** A report that the epoch had ended, under the name of a removed relay, made a restarting replica declare a lost commit. That state spreads to every replica.

**Cause.** A starting replica takes its members from its cluster file, and then from an old snapshot, until it has applied the removal. It judged evidence during that time.

**Fix.** It keeps reports and an ingress's last commit until it has applied its stored log and asked its peers for the topology, or leads. It then ignores those of removed names.

**Cost.** Evidence takes effect up to 100 ms later at a start. No list of firms is sent before it.

**Test.** `ChangedClusterRollbackTest.removedNodeStopsNothingWhileReplicaStarts`.
