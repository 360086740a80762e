# Open: a relay's failure and return disturb 1,000 participants for too long

## Symptom

Found by a model that ran the benchmark with 60,000 orders a second, 1,000 participants and two edge relays, of which
one was killed for 3 s. Its participants needed 6 s instead of 1 s, up to 320 lost the feed for 3 s three more times
after it was back, and 34 to 84% of the healthy deliveries were late.

## Cause

Not established. Two defects of the client fit the repeated losses: it [closed a working session to undo a
move](bug-return-to-cut-off-relay.md), and it [returned to a relay that was behind](bug-return-to-lagging-relay.md). The
first 6 s and the late deliveries may be a lack of CPU for 500 handshakes and for twice the audience.

## Fix

Both defects are fixed. The benchmark has not been repeated since, because no host with idle CPUs was available, so this
stays open.

## Cost

None.

## Test

None for the remainder: the simulation has no TLS, and virtual time does not pass while a thread computes.
