# A cluster that began on 0.1.0 serves no stored outcome

Fixed before the release. Found by upgrading a real cluster of 0.1.0 and running `submit --outcomes-from 1`.

**Symptom.** The gateway logs on, and no earlier outcome arrives. The same run passes from 0.3.0.

**Cause.** Such a log has [two epochs](second-upgrade-repeats-epoch.md): a derived one for elections, and a public one. The ingress's query names
the public one, and each replica compared it with the derived one, so each referred the ingress to the next. The two features were tested separately.

**Fix.** A replica with a derived epoch compares with the public one. The other uses of the log's epoch in the replica were read: all compare it with a
value that also came from the log.

**Test.** `StoredLogTest.servesConfirmedOutcomesOfLogWithoutEpoch`, which timed out before the fix.
