# An outcome is confirmed while only a wrapper has read it

Found by an independent model tester of the clients.

**Symptom.** The Python gateway confirms an outcome that `wait_for`, `shield` or a task of `wait` has read but the application has not,
so a kill loses it. The wrapper is either in a `gather` that still waits for something other than this gateway's outstanding orders,
or nothing has read it yet. With 20 `wait_for(future, 60)` and a long `sleep` in one `gather`, beside other orders, a kill after 2 s
lost 20 of 20 outcomes. A done callback on the future that `submit` returns is not affected.

**Cause.** The wrapper's read counts as the application's. The gateway follows an outcome into the future of a `gather` by
[changing its class](python-cancelled-gather.md), but a wrapper's future is a plain `Future` or `Task`.

**Attempts.** All ran on Python 3.11 and 3.13, and the figures are from a local cluster and 3.11. None was kept.

| Attempt | Result |
|---|---|
| Detect the read of a wrapper's future | Its type is immutable, so `__class__` cannot be assigned. `_log_traceback`, which a read clears, cannot be set. A read of a resolved wrapper therefore leaves nothing to observe |
| At the resolution, follow the callbacks through `asyncio`'s wrappers to the last future, and withhold the confirmation until that is done | Lost 0 of 20 after 32 s, but the ingress disconnected the gateway 5 times. That would also happen, without end, to `gather(wait_for(gateway.submit(order), 5), run_forever())`, which never reads the outcome and works today. An unread wrapper still lost its outcome |
| The same, for at most 3 s | No disconnection. Lost 0 of 20 after 2 s, but 20 of 20 after 5 s. An unread wrapper still lost its outcome |

Neither walk can cover a coroutine of the application that only returns the outcome, since it looks like one that has stored it.
A complete fix needs an explicit confirmation by the application, like Java's `getConfirmationLimit`.

**Fix.** The gateway no longer inspects futures. It [confirms as late as the service allows](../confirmation-limit.md), or explicitly, and
the next process can [read any retained outcome](../stored-outcomes.md).

**Tests.** `test_confirms_no_unread_outcome_within_allowance` and `test_reads_confirmed_outcomes_from_log`.
