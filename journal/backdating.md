# Detecting backdating

## Problem

A firm can stamp its orders earlier than the clock that its probes show. Honest orders are old at
sending too: they wait for the next frame, for a stalled thread or for a reconnect.

## Options

Only the last was built; the first two fail on honest traffic by construction.

| Evidence | Honest cause |
|---|---|
| Even the newest order is old at sending | A gateway with few orders that batches them, or runs on a busy host |
| An order predates the previous frame | A thread that is descheduled between stamping and submitting; a backlog |
| **Both, in five 25 ms intervals with no fresh order between** | Only an application that always stamps well before it submits, which has the same effect as backdating |

Orders older than `max_window` are ignored, since they are refused anyway. Ages are measured against
the probe's reading without its jitter.

## Result

In `degrade.toml` on the cluster, a shift of 300 µs drew a penalty of 341 µs. With true offsets alone
that gateway would have won 5.1 times its share of races; it won none. The excess is rounded up on
purpose, because an underestimate of a few microseconds would still win most close races. No other
gateway was flagged, with the load generator up to 32 ms behind its schedule.

A firm that backdates only some orders is not flagged. The floor at its previous frame limits the gain.

## Frames without a watermark

Detection first began at a session's first watermark, to exempt the backlog of a reconnect. A firm
that never sent a watermark was thus never checked. Now only runs that start before the logon are
exempt. Advancing the floor with every frame was rejected without a measurement: a client with a full
socket queue sends frames without a watermark, and its honest orders would be moved.
