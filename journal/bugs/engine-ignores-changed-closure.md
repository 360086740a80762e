# The example engine missed a changed past gate closure

Fixed. Found by an independent model tester of the clients, on real processes.

**Symptom.** Restarted with `--close Q49=T` instead of `Q48=T`, it kept running, traded Q48 after its `CLOSED`, and ignored Q49.

**Cause.** It compared only the payload of each published result with its own.

**Fix.** It compares the topic too. The recipient cannot be compared, since the feed has a firm's name where the engine has a gateway id.

**Test.** `ExampleEngineTest.survivesIngressOutageButNotRejectionOrOtherRules` failed first.
