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

The floor now advances with the orders themselves: in a frame without a watermark, the latest order, less
the jitter's extent, is a floor for later ones. An honest backlog is in sequence, so it is not moved. Withholding
watermarks then gains no more than sending no frame at all. In `FrameTimingTest`, an order stamped 1 ms before
its predecessor's frame handed that predecessor a time 992 µs early; it is now within 60 µs.

The rest cannot be closed from what the service observes. An order and its probe that are both stamped early
are the same bytes as a frame that waited in a queue. A floor at the arrival time less a fixed allowance would
move honest orders in every shared stall, and was not built.

## A backlog that looked like backdating

In `overload.toml` the busiest gateway was flagged. Its writes ended at the client's queue limit, so each
carried orders from before the previous probe, and no fresh order was accepted for 125 ms. A frame without a
watermark and with at least 8 KiB of orders now excuses the next probe's orders. The Java client's frames are
16 KiB when it is behind. Excusing every frame without a watermark would undo the section above. A firm can pad
its frames to get the excuse, but gains only what a delayed frame already does.

## Jitter that looked like backdating

In 2 of 5 overloaded acceptance runs, an honest clock with 500 µs of jitter was flagged `BACKDATING`, and still was
15 s after it had recovered. The overlap allowed for only one deviation of jitter, and a flag ended only after 40
intervals with an order under 50 µs old, which a light gateway with long frame intervals almost never has. An overlap
now counts only beyond the jitter's extent, as for the floor. And 120 intervals without one end a flag. The price: a
firm that fakes jitter in its probes can shift all its stamps by that extent unflagged, and a light backdater whose
orders rarely overlap a frame can lose its flag for a while.
