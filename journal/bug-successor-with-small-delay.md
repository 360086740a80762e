# A successor with a small delay keeps the leadership

**Open.** `LeaderHealthTest` drew a delay of 1 to 20 ms for a new leader's links to the relays, and required a transfer within 1 s.
An unrelated change shifted the random stream, the draw became 5.37 ms, and the leader stayed. The cause has not been traced; the
delay may be within the monitor's tolerance. The test now states its delays, and keeps that one as an expected failure.
