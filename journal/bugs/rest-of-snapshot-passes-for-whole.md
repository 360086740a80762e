# Open: the rest of a snapshot, sent alone by `submit`, passes for a whole one

Known from [the fix of the input's end](end-of-input-completes-snapshot.md).

**Symptom.** If a producer continues an interrupted snapshot in a new `submit --publisher`, a start at snapshots gets only the remaining parts, marked as complete.

**Cause.** The input has no field for a first part, so `submit` marks the first part that it reads of a topic. The libraries take that flag from the program.

**Fix.** None was attempted. It needs a required field on first parts, which would break every existing producer.

**Test.** None, because that input equals the input of a shorter, whole snapshot.
