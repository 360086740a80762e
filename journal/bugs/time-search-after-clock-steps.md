# `orders --at` omitted rows after wall clocks had been wrong

Found by an independent model tester of the operator's tools. After one run with wall clocks an hour behind,
`orders --at` said "Nothing matches" for a second in which the full list had 100 rows.

**Cause.** Only market time is monotonic along the log. The search bounded a range's UTC times by the UTC offsets at its
two ends, and skipped a range whose offset differed only in between.

**Fix.** Each entry has the sum of the absolute changes of that offset in its term (entry format 3). Its difference
between two entries bounds every offset between them. A range that spans terms is always divided. Sampling the offset
at intervals was rejected, since it misses a shorter excursion.

**Cost.** Eight bytes an entry. Entries of format 2 have no such bound, so a search by time reads all of them.

**Test.** `HistorySearchTest.findsOutcomesLoggedWhileWallClocksWereWrong`.
