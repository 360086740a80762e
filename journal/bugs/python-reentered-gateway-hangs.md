# A Python gateway that was entered again hung at the next failover

Found by an independent model tester of the clients.

**Symptom.** After a second `async with` on one `Gateway`, the failure of its ingress left every future unresolved, without an error.
On another event loop, the second entry raised `RuntimeError`.

**Cause.** The connector kept the cancelled standby link of the first entry, opened no other, and promoted the dead one. The gateway also
kept two events that belonged to the first loop.

**Fix.** The connector drops every link and any requested move when it ends, and each entry creates its events. There is no cost.

**Test.** `test_has_new_standby_when_entered_again_on_another_event_loop` fails without either part.
