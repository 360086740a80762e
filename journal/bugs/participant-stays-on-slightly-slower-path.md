# A participant stayed on a path that was slightly slower

Found by seed 7 of `LastingFaultsTest.tradesUnderFaultsOnParticipantLinks`, which delayed one relay's link to a participant by 8.9 ms. The participant stayed there, and had
no delivery without the late mark in the next 20 s, although the other relay was healthy. A delay of 1, 2 or 4 ms did the same.

**Cause.** The [endpoint selector](../endpoint-selector.md) left a path only if it was 10 ms slower than the standby's, which is far above the spread target.
It could not simply use less: the two send times come from different relays, each with a clock bound of up to 2 ms.

**Fix.** `ServerStatus` has a tolerance: the relay's clock bound, and at least an eighth of the spread target. Between two healthy relays, the client prefers the one whose
six latest transits are all shorter by both tolerances and the jitter. It ignores a request to return while the fastest transit is longer by the tolerances.

| Option | Result |
|---|---|
| Mark the path as impaired at the smaller threshold | Not built: an impaired relay ranks below a draining one, so a client would stay on a drained relay that is 0.6 ms nearer |
| Use the smaller threshold only while deliveries are late | Not built: once on time, the client would return, and be late again |
| Add the bound and the share of the spread target | With bounds of 250 µs, a delay of 1 ms was not left |

**Cost.** Participants gather on the nearer of their two relays, up to its capacity. A difference within the two clock bounds cannot be seen.

**Test.** `LastingFaultsTest.participantLeavesRelayWithDelayedLink` for 1 to 20 ms, and two cases of `endpoint-selector.json`. `LastingFaults` draws delays from 1 ms again.
