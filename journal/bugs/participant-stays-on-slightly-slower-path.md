# A participant stays on a path that is slightly slower

Found by seed 7 of `LastingFaultsTest.tradesUnderFaultsOnParticipantLinks`, which delayed one relay's link to a participant by 8.9 ms. The participant stayed there, and had
no delivery without the late mark in the next 20 s, although the other relay was healthy.

That fault alone suffices. With an added delay of 1, 2, 4 or 8 ms toward the participant, its deliveries were still marked late after 6 s. With 20 ms it moves within 3 s.

**Cause,** inferred from the code. The [endpoint selector](../endpoint-selector.md) leaves a path only if it is 10 ms slower than the standby's, which is far above the spread target.
It cannot simply use less: the two send times come from different relays, each with a clock bound of up to 2 ms. A threshold that follows those bounds needs them in `ServerStatus`.

**Open.** `participantLeavesRelayWithSlightlyDelayedLink` is expected to fail. Until it passes, `LastingFaults` draws delays of 12 to 20 ms on participants' links, instead of 1 to 20 ms.
