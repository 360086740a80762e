# A replica that was declared lost returned and elected its old log

Found by an independent model tester of the log, on real processes. [An earlier fix](bug-declare-lost-beside-suspension.md) caused it.

**Symptom.** C was suspended, A was declared lost, and B and C traded. After a full stop, B started on an empty disk and A
on its untouched one, before C. A led, and the 300 orders since the declaration were lost.

**Cause.** A's log still suspended C, so the recovery gate skipped C's report and counted its disk as intact.

**Fix.** A report is skipped only if a majority of intact disks has reported, or a replica that already votes. A replica that
was declared lost has restarted, so it does not vote yet.

**Cost.** If one of three replicas is down, and both others restart with one disk wiped or damaged, they wait for the third.

**Test.** `SuspensionSafetyTest.returnedLostReplicaWaitsBesideEmptyDisk`.

## Still open

The same orders are lost if B is silently put back to a disk from before the declaration. A and B then hold exactly what
they held before it, when they must restart without C, so [no rule can tell](bug-suspended-replica-in-majority.md). A
declaration counts A as an empty disk, which makes B's the second damaged one. Starting A on an empty directory, as the
procedure says, prevents this. `returnedLostReplicaWaitsBesideRolledBackDisk` shows it.

The alternative is to refuse the declaration beside a suspension. By reading, the forced recovery that is then needed
leaves A's disk as stale, with the same result.
