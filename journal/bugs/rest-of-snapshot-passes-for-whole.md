# Open: the rest of a snapshot, sent alone by `submit`, passes for a whole one

Known from [the fix of the input's end](end-of-input-completes-snapshot.md).

**Symptom.** If a producer continues an interrupted snapshot in a new `submit --publisher`, a start at snapshots gets only the remaining parts, marked as complete.

**Cause.** The input has no field for a first part, so `submit` marks the first part that it reads of a topic. The libraries take that flag from the program.

**Options.** None was built.

| Option | Obstacle |
|---|---|
| Require a field on every first part | It breaks every existing producer |
| Require it only while the topic has an incomplete snapshot of another session | `submit` cannot learn that, since the gateway protocol has no such query and a publisher may have no feed. It would also refuse each existing producer that starts again from its first part, as documented |
| An optional field that marks a continuation | The producer that has this bug would not send it |

**Test.** `ResultReaderTest.doesNotMarkRestOfInterruptedSnapshotAsWhole` is an expected failure. Its input equals that of a shorter, whole snapshot, so only the first option would pass it.
