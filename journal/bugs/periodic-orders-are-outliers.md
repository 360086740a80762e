# `status` named honest periodic senders as outliers

Found by an independent model reviewer. `ClockFlagTest` had shown it, and had been moved to 1,870 orders a second.

**How it showed.** In simulation, an honest gateway with 200 orders a second had a stamp position of 0.10, and was listed
as a `stamp_position` outlier. The runbook refers such a firm to market supervision.

**Cause.** If the order interval is a multiple of the frame interval, every order has the same position between two frames.
For about a quarter of such gateways that position is below 0.25. Frames on demand follow the orders, with the same effect
at some rates.

**Fix.** While a gateway's position is below 0.25, it is told to send periodic frames at an interval that is 7% shorter.
Periodic orders then move through the frames, and their mean position rises; stamps that follow the previous frame do not.
A position is an outlier once it has stayed low for 256 frames with orders.

**Other attempts.** Counting only stamps at the previous frame was not built, since a firm could add 30 µs to hide.

**Cost.** Such a gateway sends 8% more frames than a periodic one while its position is low, and a true outlier is listed
256 frames later.

**Tests.** `StampPositionTest`, and `ClockFlagTest` at its original rate.
