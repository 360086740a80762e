# After a restore, the announced sequence number included lost orders

Found by an independent model tester of the operator's tools. A backup ended at 3,059, and `status` showed 3,061. The runbook has the
operator announce that number, so two firms would have taken their lost orders as kept.

**Cause.** The first leader logs a session end for each gateway with cancel on disconnect, and each takes a sequence number. So does
a publisher's result after `halt`. `status` showed only the present end, and nothing showed what a forced recovery had kept.

**Fix.** The first entry of the new epoch records the last kept sequence number, and `status` prints it. Snapshots carry the record.

**Not built.** Holding the session ends until `halt` would also hold the logons that wait for them, and does not cover results.

**Test.** `RestorePointTest`.
