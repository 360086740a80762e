# A second upgrade from 0.1.0 repeats the epoch

Fixed. Found by an independent model tester of the operator's tools, by reading.

**Symptom.** A cluster is upgraded, goes back to 0.1.0 by restoring its backup, and is upgraded again. Both histories have the
same epoch, so only the running hash tells a participant of the first that it has changed.

**Cause.** A log of 0.1.0 stores no epoch, so each replica derives one from the log identifier.

**First fix.** Going back is a [rollback of every disk](rollback-of-every-disk.md), which an ingress's stored commit reveals. That failed once
0.1.0 had written past the commit and a later snapshot. A commit that is reported within the entries of 0.1.0 now counts as lost.

**Cost.** The second upgrade waits for `log recover`, which starts a new epoch. The loss that it announces is that of the first
upgrade's orders. A backup and restore starts a new epoch too.

**What that left open.** No ingress has kept its data directory.
The replicas' disks are as a first upgrade could have found them, so no derived value can differ. The first
leader could draw the epoch instead. But until its first commit the logs would have no final epoch, which is what keeps a log of
another cluster from being elected, so that would exchange this bug for lost data. It was not built.

**Second fix.** The derived epoch stays for elections and witnesses, so the first fix still works. The first leader draws a separate public
epoch and logs it, and batches, logons and the other nodes use that. A log in which 0.2.0 or 0.3.0 has already published the derived
epoch keeps it, because firms have stored it.

**Tests.** `StoredStateTest.contradictsCommitWithinEntriesOfFirstRelease`, and `StoredLogTest.eachUpgradeOfLogWithoutEpochStartsAnotherEpoch`, which
reads the epoch through a gateway. It replaces an expected failure that read the log's own epoch.
