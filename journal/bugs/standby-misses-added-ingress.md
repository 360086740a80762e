# A standby engine never learned of an added ingress

Found by an independent model tester of the clients, on real processes.

**Symptom.** After `member replace` of the last ingress in its credentials, the active engine went on. When that was killed, the standby dialed only the removed ingress, and no result was published.

**Cause.** Each of a standby's logons uses a new client, and the endpoints that the ingress sent before its refusal ended with that client.

**Fix.** Both libraries keep them after the refusal, and the engine uses them for its next logon.

**Test.** `ExampleEngineTest.omitsNoResultAfterRefusalOnItsGateway` and `test_standby_does_not_fence_live_publisher` check the libraries' part, and were written with the fix. Only the tester's script, which failed before and passes now, covers the engine's.
