# Bounding the state that a firm can grow

## Problem

Replicas keep each outcome until its gateway confirms it. The only limit was 8 MiB for each gateway, in buffers of up to
four times that, and every snapshot copied all of it. Sixteen gateways that never confirmed exhausted the replicas' heap in
90 s, and again at each restart.

## Options

| Option | Verdict |
|---|---|
| Refuse a gateway's orders while it has too many unconfirmed | Not built. Refusals are outcomes too, and it frees nothing in a log that already holds too many |
| One total, taken from the largest gateway | Not built. A firm with many gateways could push each below a busy, honest gateway's outcomes in flight |
| **8 MiB for a firm and 32 MiB for all, taken from the largest firms** | Chosen. A firm that confirms loses nothing |

The limits apply while a snapshot is read, in sections of 1 MiB, so an oversized snapshot shrinks as it loads. A gateway's
last block always stays, because its next sequence number is derived from it. A revoked firm keeps 64 KiB, which covers
outcomes that were in flight if it is reinstated.

## The other cases

| State | Was bounded by | Now |
|---|---|---|
| Logons that the leader defers | Nothing | One for each gateway |
| Pending sessions at a worker, each with a clock estimator | 70 for each gateway | One for each gateway |
| Unread replies | 16 MiB for each connection | Also 96 MiB for an ingress |
| Replies on a connection that is being closed | 16 MiB for 5 s, at four logons a second | 64 KiB |
| The count of deferred refusals | An overflow exception | A protocol error |
