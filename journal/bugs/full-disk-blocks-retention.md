# Full disks ended every replica before retention could free them

Found by an independent model tester of the operator's tools. When other files left 0 bytes free, every replica exited
while writing `metadata.tmp`, and could not start again. Its expired segments were never deleted.

**Cause.** The metadata is stored at each start, election and test of an idle disk, and retention stores its position
before it deletes a segment. Each wrote a new file.

**Fix.** If the new file cannot be written, a file of unchanged length within one sector is overwritten in place, which
is atomic and needs no free block. The retention file is created at the start, and a snapshot waits for space. Releasing
a reserve file was rejected, because the process that filled the disk would take that space too.

A replica still exits when a record cannot be written: once its two spare segments are used up, or at once on a
copy-on-write file system.

**Cost.** None.

**Test.** `FullDiskTest`.
