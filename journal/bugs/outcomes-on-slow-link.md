# A Java gateway with many unconfirmed outcomes was locked out on a slow link

Found by an independent model tester of the clients.

**Symptom.** With 60,000 unconfirmed outcomes and 1 Mbit/s, it reconnected continuously and received none.

**Cause.** A message of outcomes took longer than `silence_timeout`, and `ReconnectingLink` counted only whole messages, as
[the participant once did](large-batch-on-slow-link.md).

**Fix.** Every part of a message restarts the idle timeout, on all such links.

**Cost.** None. TLS yields data in records of 16 KiB, so a link must still carry one within the timeout: 0.9 Mbit/s by default.

**Test.** `ReconnectingLinkTest.keepsConnectionWhileLongMessageArrives`
