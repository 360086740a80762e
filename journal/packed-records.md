# Packed records

## Problem

A record's header took 12 bytes in the feed, and its stamp and outcome 14 more in the log. With payloads of about 32 bytes, that
was over a quarter of what every participant receives and hashes, and of what every replica writes.

## Options

| Option | Verdict |
|---|---|
| Zigzag differences of times, as [first planned](protocol-break.md) | Rejected. Reading one record would need a pass over all before it, in each of 1,000 participants |
| **Bit-packed columns, with times as offsets from the minimum of each 16 orders** | Chosen. `BatchView` reads any field in constant time, and decodes nothing in advance |
| A gateway and a bound in each record | Rejected. A gateway's orders in a batch share their bound, so a record holds an index into the distinct pairs |

The log entry, in format 4, stores only what its batch does not imply: an acknowledgement block has no indexes, and stamps are coded by source.

## What failed

The first version wrote every batch in format 3. Its directory and column headers take about 58 bytes, so a batch of one order grew
by 46 bytes, and one of four by 13. A relay test with four orders a batch then filled a paused participant's socket sooner. A batch of up to seven
records therefore keeps format 2, which every reader needs for older logs anyway.

A simulation seed also failed, with equal bytes in the feed. Its socket buffers hold 1,024 bytes, so a batch with a model takes two steps, and
whether that was late depended on its phase. That check now exempts a delivery that exceeds the buffer.

## Result

Estimated from the layout, at the peak load: 36.5 bytes an order in the feed instead of 44, and 39.3 in the log instead of 60.
Measured in `peak.toml`, one run each: from 44.0 to 36.3 bytes in the feed, and from 55.2 to 38.8 in the log. In `peak-baskets.toml`: from 60.0 to 52.0, and from 68.5 to 53.3.
