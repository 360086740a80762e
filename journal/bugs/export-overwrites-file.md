# An export could overwrite another file

Found by an independent model tester of the host, by reading, and reproduced in tests. The exporter checked that the
name was free, copied the segment, and renamed the copy over that name. The check also said "free" after an I/O error,
and another cluster could create the file during the copy. An export directory on tmpfs was accepted too.

**Fix.** `FileDisk.hasFile` throws on an error. The copy gets its name by a hard link, which never replaces a file, and
is read back before the local segment is deleted. A mount without hard links gets a second check and a rename, which is
as close as it allows. Nothing is exported to tmpfs, or deleted, unless the log is on tmpfs too.

**Cost.** Each exported segment is read once from the export directory.

**Tests.** `RetentionFaultTest.exportKeepsFileThatAppearsDuringCopy` and `fileThatCannotBeInspectedIsNotAbsent`.
