# Overloaded edge relays were excluded in turn

Found by a model in the relays' logs, when it repeated [the benchmark of a relay's return](relay-return-under-load.md) with 200 participants on a busy host.

**Symptom.** Long after the relay was back, nearly all participants moved from one relay to the next every two to three seconds.

**Cause.** A relay with all the participants lagged against one with none, and was excluded. Its successor then lagged, which ended that
exclusion at once, despite the hold-down, and began the successor's. A relay's reported capacity counts only the cost per byte, so it never objected.

**Fix.** If an exclusion for slow sending ends while another relay sends slowly, the first relay's capacity counts for one minute as
less than the load at which it lagged. A lag that follows the participants then moves nobody again.

**Cost.** If the successor gets a sending fault of its own during that exclusion, it may keep its participants for that minute.

**A defect of that fix.** The limit also kept participants on a successor whose batches arrived late, which no load explains. Late arrivals that last for the lag window now end the other relays' limits.

**Test.** `EdgeExclusionTest`: 91 moves in 50 s before, and one now.
