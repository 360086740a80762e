# Retention deleted unexported segments while the only exporter was down

Fixed. Found by an independent model tester of the log.

**Symptom.** Only replica-1 had an `export_directory`. While it was down, the others deleted segments with 102,476 orders, without a warning.

**Cause.** `RetentionPlanner` asked only the connected replicas that found the segment expired whether there is an export. So it also ignored an exporter with a higher limit, and one whose ages had started again on a new disk.

**Fix.** The configuration record lists the members that are known to have no export. A segment is released unexported only if that list has every member. An exporter also exports what a majority has expired, so its own limit blocks nobody.

| Option | Verdict |
|---|---|
| Wait for every absent replica | Rejected. In a cluster without any export, one dead host would fill the disks |
| Log the exporters | Rejected. A new epoch, or a leader of 0.4.0 that rewrites the record, would empty the list, and so permit the deletion |
| **Log the replicas without an export** | Chosen. An empty list is the safe value, so the field needs no format level: 0.4.0 ignores trailing bytes |

**Cost.** One more record when a replica's setting changes. Retention waits for a replica that has been absent since before the current epoch, if no running one exports.

**Test.** `RequiredExportTest`: `waitsForOnlyExporter`, `waitsForExporterThatNewEpochHasNotSeen`, `exporterWithHigherLimitExportsWhatMajorityHasExpired` and
`exporterOnNewDiskExportsSegmentsThatExpireDuringItsBackfill` failed before.
