# A heavy gateway's orders were refused after a stall of its worker

Found by a model developer's random faults in virtual time, which stalled only the service. It is the part that [an earlier fix](paused-worker-refuses-as-late.md) only gave another reason.

**Symptom.** After a worker stalled for 15 to 110 ms, a gateway that sends 10 MB/s had orders refused as `WINDOW_CLOSED` or `OVERLOADED`.

**Cause.** The worker takes one pass over its sockets to have read everything that was sent. A pass reads at most four buffers of a connection, and the rest of a backlog is behind a full socket buffer.
The time to deliver it was charged to the firm, which had 5 ms.

**Fix.** A gateway that is late after a stall of the worker is awaited without a charge while it catches up at twice the speed of time. The orders of frames without a watermark count as progress.

**The bound on backdating is the same.** The allowance starts at the stall's length and falls to 0 in as long again, so no slot stays open longer than the stall itself kept one. It ends with the gateway's first punctual frame.

| Option | Result |
|---|---|
| Wait until the backlog has arrived | Not built. A firm could deliver it slowly, and so hold the market and backdate without limit |
| Judge all gateways by a clock that catches up slowly | Not built. Slots would also wait longer for every gateway on demand |
| Add up consecutive stalls | Not built. On a saturated worker the allowance would grow without limit. Such a worker still refuses heavy senders as `OVERLOADED` |
| Compare the watermark's whole age with the allowance | Ten stalls of 15 ms on a 2 ms path still exhausted the firm's credit. The gateway's usual wait is now left out |

**Cost.** A firm that feigns a backlog prolongs the recovery from a stall by at most the stall's length.

**Tests.** All five cases of `WorkerBacklogTest.refusesNothingOfBacklog` failed before the fix. `feignedBacklogHoldsNoSlotLongerThanStall` checks the bound.
