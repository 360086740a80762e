# A replica counted copied files as durable without a sync

Found by a model tester, whose script had put an old log directory back without `sync`.

**Symptom.** The replicas started on the copies, recovered and lost power. Both snapshot files were then empty on ext4, and no replica became ready again.
The same could empty a copied segment, with orders that were acknowledged before the copy or after it.

**Cause.** The code assumed that only it writes these directories, and it syncs each write. A start repeated only the last write and the metadata, which covers a kill but not `cp` or `mv` from another file system.

**Fix.** Whatever relies on a file that it has not written syncs it first.

| Who | Syncs |
|---|---|
| A starting replica | Its whole log directory, and its fence |
| A running replica | A segment that the operator has copied in for a repair |
| The export | A segment that is already there, before retention deletes the original |
| `log backup` | The earlier backup that it extends |
| An ingress or a relay | Its witness files |

`log restore`, `log create` and `firm import` already synced everything that they leave. A vote is not stored.

| Option for the log directory | Verdict |
|---|---|
| `fsync` of the snapshots and the open segments only | Leaves the history, which the replica also reports as complete |
| `fsync` of every file | Each can flush the device's cache, and a day at the peak rate has over 200,000 segments |
| Always `syncfs` | A small cluster on a shared file system would wait for every other program's writes |
| **`fsync` for up to 256 files, else `syncfs`** | A large log has a disk of its own |

The lock file is skipped, because closing any descriptor of it would release the replica's POSIX lock.

**Cost.** A start waits for those syncs, which was not measured separately. Nothing is added to the order path.

**Tests.** `UnsyncedCopyTest`, `WitnessStoreTest.copiedFilesAreDurableOnceTheyAreLoaded` and `FileSyncerTest`.
