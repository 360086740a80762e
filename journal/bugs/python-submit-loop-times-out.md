# A Python `submit` loop without `await` is disconnected

Found by an independent model tester of the clients.

**Symptom.** In a loop of 13 s, a third of the orders were refused, and a session end was logged.

**Cause.** `submit` sends frames, but only the event loop reads and confirms outcomes. The ingress requires a confirmation
within 5 to 10 s.

**Attempts.** Two promises conflict. An outcome is not confirmed before the application has it, and a connection is closed if an outcome stays
unconfirmed for 5 s. An application that reads its futures only after a longer loop must therefore be disconnected. Two prototypes ran a loop
of 13 s on a real cluster, and neither was kept:

| Variant | Refused | Obstacle |
|---|---|---|
| Unchanged | 1,796 of 4,402 | |
| The ingress relies on the quota of unconfirmed outcomes, and has no timeout | 0 of 4,567 | It drops the protocol's limit, and both tests of that limit in `MalformedInputTest` fail |
| Each `submit` is followed by a nested iteration of the event loop | 0 of 3,018 | 2,201 outcomes were confirmed before the application had read any, by the 3 s rule for unread futures. Other tasks would run inside `submit` |

With `await asyncio.sleep(0)` in the loop, the gateway stays connected, and the same 3 s rule applies. A fix that keeps both promises would have
to log on again inside `submit`, with blocking I/O, and was not tried.

**Fix.** [A sequence limit](../confirmation-limit.md) replaces the timeout, so the gateway keeps its session.

**Second symptom.** In one loop of 13 s on a real cluster, 889 of 3,884 orders were still refused, now as `CLOCK_OUT_OF_RANGE`.

**Second cause.** The loop read no `Status`, so every probe carried the same echo. An echo widens the causal bracket by 0.1% of its age.

**Second fix.** When the echo is over 20 ms old, a flush moves the socket's data through TLS into the stream's buffer, and takes the newest
timestamp from it. It consumes no message, so callbacks, futures and confirmations still wait for the event loop. That needs asyncio's
selector loop: Windows' default loop has a read pending, which a second read could overtake.

In concurrent loops of 25 s on a real cluster, the old client had 3,725 of 5,799 orders refused, and the new one 0 of 5,452.

**Tests.** `MalformedInputTest.keepsSessionOfGatewayThatConfirmsNoOutcome`, and `test_submit_loop.py`, which saw a single echo in 20 s before the fix.
