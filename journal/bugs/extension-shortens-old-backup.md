# A failed `log backup` shortened a backup of 0.1.0

Found by an independent model tester of the operator's tools.

**Symptom.** After a repeated backup had failed on a full disk, a restore of that backup lacked its last 100 acknowledged orders.

**Cause.** Such a backup stores no end, and a restore takes all of its records. The extension first stored the end that its headers show to be
committed, which is earlier.

**Fix.** It stores the later end if the source has that record, and otherwise the earlier one, since a leader then discarded it.
The first attempt refused a stopped source in which those records are still in doubt, which `StoredLogTest` caught. The backup now keeps them.
There is no cost.

**Test.** `IncompleteSourceTest.failedExtensionKeepsOrdersInDoubtInBackupOfFirstRelease`
