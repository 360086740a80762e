# A quiet backdater is flagged late, and lost its flag

**Partly open.** Found by an independent model tester of the clients' record.

**Symptom.** At five orders a second, stamped 200 µs early, a gateway won every race for the 12 to 37 s until its flag, and in one run had none after 40 s.
In a stress run, a flag ended without a logon.

**Cause.** The evidence is an order that predates the previous frame. With frames 4 ms apart, about 4% of such orders do. A flag needs five of them, and
120 sparse orders without one ended it. Simulation reproduces that loss; the stress run's was not traced.

**Fixed part.** If an interval's orders are as old as the median overlap, it needs four frames with orders for its full recovery score. A false recovery then
takes 480 sparse orders without an overlap. That remains possible if the shift is small beside the frame interval.

**Cost.** A flagged quiet gateway whose honest orders are all that old also needs 480 orders instead of 120.

**Failed attempt.** Counting intervals without an overlap as suspect flagged the backdater within 2 s, but also an honest quiet gateway that batches.
An order without an overlap is the same bytes as one that waited in its application. Asking a suspect gateway for more frames would give more evidence, and was not tried.

**Tests.** `QuietBackdatingTest`, in which `quietBackdaterIsFlaggedWithinTwoSeconds` is expected to fail.
