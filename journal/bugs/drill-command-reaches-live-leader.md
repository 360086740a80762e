# Open: a drill's command can reach the live leader

Found by an independent model tester of the [rules for copies](restore-drill-stops-original.md).

**Symptom.** The drill's cluster file still had the address of the live leader, and that replica's copy was not started. The drill's `status` showed the live nodes, and its `halt` halted the live market.

**Cause.** A command cannot tell such a file from an outdated one of the live cluster, unless a replica at another of its addresses contradicts the leader.

**Attempts.** `ClusterResolver` [ignores the leader](drill-replica-takes-live-identity.md) if such a replica answers with the topology of another epoch. That passes with scripted replicas, but
one run on real processes still halted the live market. The cause was not established. The drill probably had no leader, and so no applied topology; the host was also overloaded.
The next step is to count an answer without a topology, but not that of a moved replica that is only starting.

**Test.** None.
