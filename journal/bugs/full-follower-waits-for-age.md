# A follower with a full disk waited for its segments to age

Fixed. Found by the independent model tester of [the fix for its exits](full-follower-exits-before-retention.md).

**Symptom.** With only `retention_age` set, to 74 s, a follower whose disk was full became ready after 81 s, and exited once more on the way. The others had long deleted all its segments. With an age of days, the wait is days. `retention_bytes` frees the disk at once.

**Cause.** A replica counts only its own running time as age, and deletes only by its own limits.

**Fix.** Each replica reports, in a trailing field, the age limit that its expired segments exceed. A replica that started on a full disk deletes the released segments that a peer finds beyond a limit of at least its own.
A peer's running time is a lower bound of the true age, so no wall clock is involved.

Using the peers' ages on every replica was tried first. A replaced replica then no longer keeps its own copies, which `RetentionFaultTest` expects, and only a full disk needs the change.

**What remains.** A replica with a higher `retention_age` than all its peers still waits for its own ages.

**Test.** `LoggedRetentionTest.followerWithFullDiskReturnsPromptlyUnderAgeLimit`.
