# Extending a backup of 0.1.0 marked orders in doubt as acknowledged

Found by an independent model tester of [the previous fix](extension-shortens-old-backup.md).

**Symptom.** After an extension from the stopped leader's log, `orders` listed eight orders of the backup as acknowledged that were never
committed. Repeating the command failed with "holds a longer log".

**Cause.** The extension stored the backup's last record as its end position, which means committed, although that record was still in
doubt in the source.

**Fix.** Such a backup holds every commit of the source, so it is only verified, and gets no end position.

**Cost.** It keeps the format of 0.1.0 until the source has committed or discarded those records.

**Test.** `IncompleteSourceTest.extensionDoesNotCommitOrdersInDoubtInBackupOfFirstRelease`.
