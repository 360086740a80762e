# A recovered relay stays drained while it serves everyone

Found by `LastingFaultsTest`, once the clients' selector had [learned to leave a throttled relay](load-limit-keeps-slow-relay.md).

**Symptom.** `relay-1` is throttled toward its participants, and drained. It recovers, and a second later `relay-2` is throttled. The participants return to `relay-1` by themselves within 1 s.
The leader left `relay-1` drained for the remaining 7 s of its hold-down, and never drained `relay-2`, which a new participant would then prefer.

**Cause.** In a trace, the leader found `relay-2` slow after 0.5 s, and its participants left 0.45 s later. It could not drain the last relay in service, and readmitted the other only for a delay that had lasted a whole second.
That second outwaits the transient of clients that a drain has moved, but `relay-2` had carried them without delay for 2.8 s.

**Fix.** For a node that is degraded with no more clients than it has proven to carry, `Placement` takes the present delay. It readmits `relay-1`, and then drains `relay-2`.
Keeping a relay's last lag after its participants have left was not needed.

**Test.** `LastingFaultsTest.drainsSlowRelayBesideOneThatHasRecovered`, unchanged.
