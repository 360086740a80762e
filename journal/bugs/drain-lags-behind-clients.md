# A recovered relay stays drained while it serves everyone

**Open.** `relay-1` is throttled toward its participants, and drained. It recovers, and a second later `relay-2` is throttled.

The participants return to `relay-1` by themselves within 1 s, since their selector counts a relay without statuses as behind. The leader
acts on a lag only after a whole second, and `relay-2` has no client by then. So it leaves `relay-1` drained for the remaining 7 s of its
hold-down, and never drains `relay-2`. Meanwhile a new participant would prefer the slow relay, and have to leave it again.

The test passed until that rule of the selector fixed [participants that stayed on a drained relay](load-limit-keeps-slow-relay.md).

In a trace of 15 s, all three participants were on `relay-1` after 1 s and stayed there. It was readmitted after 7 s.

**Not tried.** The leader could keep a relay's last lag once all its participants have left. That would also drain a relay whose clients left during a short pause. Clients that return to a drained node have measured that the others are worse, so the placement function could readmit it.
That needs a rule against firms that return on purpose.

**Test.** `LastingFaultsTest.drainsSlowRelayBesideOneThatHasRecovered`, an expected failure.
