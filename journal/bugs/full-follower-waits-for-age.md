# A follower with a full disk waits for its segments to age

Open. Found by the independent model tester of [the fix for its exits](full-follower-exits-before-retention.md).

**Symptom.** With only `retention_age` set, to 74 s, a follower whose disk was full became ready after 81 s, and exited once more on the way. The others had long deleted all its segments. With an age of days, the wait is days. `retention_bytes` frees the disk at once.

**Cause.** A replica counts only its own running time as age, and deletes only by its own limits.

**What is left to try.** The peers could report their segments' ages, which this replica would compare with its own limit.

**Test.** `LoggedRetentionTest.followerWithFullDiskReturnsPromptlyUnderAgeLimit`.
