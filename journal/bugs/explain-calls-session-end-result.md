# `explain` called a session end a publisher's result

Found by an independent model tester of the operator's tools.

**Symptom.** For a session end, `explain` printed `gateway 0 (publisher)`, although that firm was no publisher.

**Cause.** A session end is stored as a result without a payload, and `OrderExplainer` did not distinguish the two.

**Fix.** It prints `(session end)`, at no cost. The rule is still `RESULT`.

**Test.** `SupervisionTest.explainsSessionEndAsSessionEnd`.
