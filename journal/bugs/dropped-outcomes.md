# Unconfirmed outcomes beyond a limit were dropped

## How it showed

It was a documented limit, found by reading [its design](../firm-state-limits.md). A gateway never learned the outcomes
beyond 8 MiB for its firm, 32 MiB for all firms, or 64 KiB once it was revoked. In a simulation, 598,320 of 800,000
outcomes were sent again.

## Cause

The replicas bounded their memory by discarding the oldest unconfirmed blocks.

## Fix

No outcome is discarded before it is confirmed. `OutcomeQuota` counts each firm's unconfirmed bytes. Beyond the firm's
quota, the leader takes a run only from a gateway with at most 256 unconfirmed orders, and otherwise closes the session
as `THROTTLED`. It does not refuse the orders, because a refusal is one more outcome to keep, and results cannot be
refused. The client logs on again, receives its outcomes, confirms them and resends.

The quota is a quarter of the free part of 40 MiB, so firms that never confirm always leave room for the others. The
allowance of 256 orders lets a gateway that has confirmed its outcomes continue at once. It also keeps a
stopped gateway from locking out its firm's other gateways.

[A sequence limit](../confirmation-limit.md) has since replaced the disconnect.

## Cost

- A revoked firm's outcomes stay in memory and in every snapshot, and reduce the others' quota.
- Each firm has at least 32 KiB, and each gateway its allowance, so thousands of firms that never confirm can exceed 40
  MiB.
- An oversized snapshot of 0.1.0 no longer shrinks as it loads.

## Test

`UnconfirmedOutcomeTest` and `OutcomeStoreTest`.
