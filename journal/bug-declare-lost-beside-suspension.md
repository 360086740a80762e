# `log declare-lost` fails after replicas were stopped one at a time

Open. Found by an independent model tester of the operator's tools, on real processes.

**Symptom.** The replicas were stopped 5 s apart, and the last one's host was lost. The command elected no leader.

**Cause.** The first replica was suspended. The declaration only opens the recovery gates, and that replica's vote still does
not count. A forced recovery works, but starts a new epoch.

**Failed attempts.**

1. Ending all suspensions with the declaration. Spin lost a commit with five replicas.
2. Letting each lost replica make one suspended replica count, from the next term on. Spin found no violation, but only
   because it counted the declared disk as damaged. An independent model tester of the log then lost 300 acknowledged orders
   on real processes: C was suspended, A was declared lost, and B and C traded. Later B was wiped, and A returned on its
   untouched disk before C. A's log still suspended C, so A and B elected it.
3. The same, and skipping a report only if a majority of intact disks or a voter has reported. That covered a wiped B, but
   the simulation lost the orders when B was silently rolled back.

The last case [cannot be told from a normal restart](bug-suspended-replica-in-majority.md), so the change was undone. A fix
must keep the declared disk from ever counting again, even beside a disk that has forgotten the declaration.

One part remains: a suspended replica votes for a log of its last term that has every commit that it knows. Otherwise it
blocks the election when it alone has stored the record that suspends it.

**Tests.** `OpenLogBugsTest.replicasThatStoppedOneAtATimeRestartWithoutLostLeader` shows the bug, and
`SuspensionSafetyTest.keepsCommitsWhenLostReplicaReturns` guards against the loss.
