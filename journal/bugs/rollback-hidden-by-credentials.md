# A rollback that erased a gateway's credentials went unnoticed

Fixed. Found by an independent model tester of the log.

**Symptom.** Every disk was copied, a firm's token rotated, and the copies put back. The firm's running gateway ended with `NOT_AUTHENTICATED`. Over 300 acknowledged
orders were gone, their numbers were reused, and the ended token traded again.

**Cause.** The ingress read the receipt only after it had checked the token, role and gateway against the rolled-back list of firms.

**Fix.** A receipt authenticates itself, so it is read first. A final rejection also waits while the receipt is ahead of the ingress. Receipts that are not decided yet are
kept by leadership instead of by gateway, because the sender's gateway id is no longer authenticated.

**What failed first.** Moving the check changed nothing in the test. Both client libraries open every connection with `Standby`, which has no receipt, and end at its rejection.
A receipt in `Standby` would not help the released clients. The ingress now answers a wrong `Standby` with a `ServerStatus` of zeros, at which a client without a session sends `Logon`.

**Cost.** A wrong token takes one more round trip to be rejected. A client that only sends `Standby` learns of it after 5 s.

**Test.** `ChangedClusterRollbackTest.receiptRevealsRollbackThatErasedCredentials`.
