# After thousands of elections, no leader lasted

Fixed. An independent model tester of the log saw it once: after 6,175 terms in one segment, nothing traded for 55 s.

**Cause.** `LogTail.findCommonBoundary` compared every term in memory with each of the leader's, on the consensus thread. That took about 70 ms at 3,500 terms, and each failed election added a term.

**Fix.** Both lists ascend, so one pass from their ends finds the last common term.

**Test.** `CommonBoundaryTest.readsEachTermOfOtherLogAtMostTwice` counts the reads.
