# A killed ingress stops the market for over 300 ms

Found in the project's own runs of `faults.toml`: 328 to 513 ms.

**Method.** Temporary code logged each step of a handover, and sampled the surviving worker's stack. Each column is one run with 600 gateways, on a machine that other jobs also used.
Times are milliseconds after the kill, for the median and the last gateway.

| Step | 2 million orders a second, two surviving workers | 1 million, one worker | The same with the changes, and the attempt below |
|---|---|---|---|
| The leader suspects the worker | 123 | 123 | 134 |
| The gateway sends its logon | 150, 166 | 150, 160 | 171, 173 |
| The worker reads it | 211, 244 | 416, 453 | 198, 253 |
| The gateway has the acceptance | 219, 268 | 426, 464 | 206, 266 |
| The leader has its resent orders | 288, 336 | 602, 841 | 297, 348 |

In the middle run the leader's thread also stalled for 175 ms, so the last two columns are no fair comparison.

**Cause.** Detection takes 125 ms, because the killed process's sockets are still open then. The log takes under 10 ms. The rest is the surviving worker, which already ran near its target of 80% utilization.
One pass over its sockets then takes 50 to 300 ms, and a handover needs one pass for the logon and another for the resend.

**Removed.** Two costs, of 290 ms of the worker's samples in the middle run.

| Cost | Before | After |
|---|---|---|
| Each status of the leader searched all standby connections once for each displaced gateway. It is now one search | 32 ms | Under 7 ms, the profile's threshold |
| Each logon decrypted its receipt, in code that is not compiled yet. The last few receipts are now cached | 20 ms for about 90 logons | 8.5 ms for the whole of about 300 logons |

**A failed attempt.** A worker lengthened its frame interval two to six times as soon as it invited gateways. In virtual time the outage fell from 179 to 185 ms to 169 to 176 with low costs, and rose by 2 to 7 ms with higher ones.
On real processes the interval then stayed at 20 ms for a quarter of a second. It was dropped.

**Open.** At the peak rate, [three later runs](../cost-of-fixes-at-the-limits.md) took 403 to 511 ms, and [four of 0.5.0](../../docs/reference/performance.md#failures) 235 to 546 ms. The next option is to read standby connections and resending sessions before the others, since the market waits only for those.

**Test.** The expected failure `BusyWorkerHandoverTest.endsOutageWithin300MsOnSlowHost` takes 426 ms, on a host that is about twice as slow as that of the passing test.
