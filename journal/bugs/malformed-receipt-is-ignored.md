# A receipt with a byte-order mark hid a rollback

Found by an independent model tester of the clients, on real processes.

**Symptom.** A firm read its saved receipt back with a byte-order mark. After a rollback of every disk its logon succeeded, and 50 of 50 acknowledged sequence numbers were used again. Without the mark the logon revealed the rollback.

**Cause.** `ReceiptKey` took any text that did not start with its own version and key id for a receipt of another key, and ignored it.

**Fix.** The ingress removes unprintable characters, and authenticates the content whatever its prefix says. It ignores only an empty receipt, or a well-formed one of another key or version. Anything else fails the logon.
A check in the libraries would have needed two implementations, and left out the clients of 0.4.0.

**Test.** `ReceiptKeyTest`: `opensReceiptAsEditorsSaveIt`, `neverIgnoresReceiptWithDamagedPrefix` and `refusesTextThatIsNoReceipt` failed first.
