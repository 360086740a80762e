# A stale heartbeat refused a valid start as beyond the end

**Fixed.** Found by reading the code for other causes of [a false `BEYOND_END`](relay-without-market-time-rejects-position.md).

A relay answers `BEYOND_END` only with a heartbeat that the leader stamped 700 ms after the logon. That assumed that no heartbeat's release position is older.

| Case | Fix | Test |
|---|---|---|
| A deposed leader's release thread sends heartbeats for as long as its sequencer's thread is paused | A majority of the replicas must answer `BEYOND_END`, and one that knows a later term does not | `BeyondEndTest`, which failed before |
| After its own pause, the release thread stamps a heartbeat before it has applied the releases that became due | The stamp is at most the time of the first pending release | None |

A longer wait was rejected, because no wait bounds a pause. Committing an entry for each confirmation would also prove the leadership, but would grow the log of a halted market.
