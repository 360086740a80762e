# The Python page implied that a logged-on gateway times out

Found by an independent model tester of the clients.

**Symptom.** A logged-on `Gateway` raised no `TimeoutError` in an outage of 38 s, although the page named 30 s.

**Cause.** `logon_timeout_s` limits only the first logon, as Java's `withLogonTimeout` does. The page did not say so.

**Fix.** The page says so, and the client is unchanged. Ending a gateway in an outage would abandon orders that may be committed, and stop programs that now recover.

**Cost.** None.

**Test.** None, since no behaviour changed.
