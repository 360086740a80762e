# Outcomes from the log

## Problem

A confirmed outcome was gone for its gateway, although the log still held it. A client therefore had to know when its application
had stored an outcome, which Python [could not](bugs/python-wrapped-outcome.md).

## Finding a gateway's blocks

Only the chosen options were built. The others were rejected by reasoning.

| Option | Verdict |
|---|---|
| Binary search on the gateway's own blocks | A probe for a quiet gateway can read the whole log |
| Each block points to the previous one | 8 more bytes in each block, and reading forward needs a walk back first |
| An index file beside the segments | It must be rebuilt after each backfill, repair and restore |
| **A periodic control record with every gateway's next sequence number** | Chosen. It follows each 256 times its own length of entries, so it adds at most 0.4%, and it is copied and deleted with the log |

A probe reads until a block or an index record decides its side, so a log of 0.3.0 needs no other code and is only slower.
`OutcomeCursorTest` finds three blocks among 50,000 entries in under 500 reads. A busy gateway's range still costs a read of the
whole log in that range, with all firms' payloads.

## Who reads

The ingress asks a follower first, because a commit need not wait for one follower's disk. The read runs on the fetch thread, after
relays' gaps and within `history_rate_bytes`, and firms take turns. A replica that lags, backfills or has damage refers the ingress to the
next one, and never reports an expiry. The ingress forwards only requests for released outcomes. The first replica that reports an
expiry is believed, although another may delete the same segment a little later.

## Measurements

[The performance page](../docs/reference/performance.md#stored-outcomes) has the query times. In the same run, a follower was killed during
the longest query, which then took 22.6 s with identical output. Another firm's Python gateway sent one order at a time, alternately alone
and beside that query, and none was refused:

| Acknowledgement, p50 / p99 in ms | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Alone | 13.1 / 42.2 | 12.2 / 39.8 | 11.8 / 40.7 |
| Beside the query | 15.6 / 62.3 | 12.0 / 25.9 | 10.7 / 23.0 |
