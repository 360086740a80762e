# A publisher's burst stopped or refused light gateways

## How it showed

Found by an independent model tester of order entry. While four publishers each sent 200 MB, gateways with 100 orders a
second had no acknowledgement for up to 37 s. A model tester of firms' input saw light gateways refused as `OVERLOADED`
between another firm's baskets.

## Cause

- A worker read results until its memory was full, but shed orders from half of it. Slot closures waited behind the
  results, so the leader evicted the worker. The leader queued every result that it was sent.
- The shedder's limit was a share of what had been offered in the last 10 ms. When the heavy sender paused, that was a
  share of the light senders' demand, or 0.

## Fix

- A worker stops reading from publishers at 2 MiB of unresolved results. A result is unresolved until it is committed,
  so this also bounds the leader's memory. Results no longer count towards the backlog that indicates overload.
- The memory rule takes its share of the recent peak demand, which decays in about 1 s.
- Until the memory is full, a gateway is not refused while its own backlog is within an equal share of 1 MiB. All such
  backlogs together are below the length that counts as overload.

## Cost

A worker passes at most 2 MiB of results for each commit latency, so publishers slow down when commits do.

## Test

`HeavySenderTest`. Before the fix, its light gateway had 214 refusals with 16 MiB of memory, and waited 2.3 s with 384
MiB.
