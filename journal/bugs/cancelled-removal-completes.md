# A cancelled removal still completed

Fixed. Found by an independent model tester of the operator's tools, on real processes. 0.4.0 has it too.

**Symptom.** `member add` cancelled a waiting `member remove`, and the node was listed as active. When its last client ended, the waiting command removed it for good.

**Cause.** That command polled only the number of clients.

**Fix.** It fails as soon as the node is no longer leaving. The leader checks that again with the removal itself, which closes the race. A leader of 0.4.0 ignores that argument, so only the poll applies there.

**Test.** `TopologyTest.refusesToCompleteCancelledRemoval` covers the new check. The failure was seen first only with the tester's script.
