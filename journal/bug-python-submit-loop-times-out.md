# A Python `submit` loop without `await` is disconnected

Found by an independent model tester of the clients.

**Symptom.** In a loop of 13 s, a third of the orders were refused, and a session end was logged.

**Cause.** `submit` sends frames, but only the event loop reads and confirms outcomes. The ingress requires a confirmation
within 5 to 10 s.

**Open.** No fix has been tried. Confirming in `submit` would discard outcomes that the application does not have. The
ingress could rely on its quota of unconfirmed outcomes instead of the timeout.

**Test.** `test_confirms_outcome_during_submit_loop`, expected to fail
