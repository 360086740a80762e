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

Both defects are fixed, as is a third: [overloaded relays were excluded in turn](bug-relays-excluded-in-turn.md). That is not enough.
In three runs on an idle host with 32 cores, the participants needed 3.4 to 6.4 s to move. About 11 s after the kill, when they
start to return to their preferred relay, 540 to 730 of them fell behind once more, by up to 4.6 s, and 74 to 79% of the deliveries were
late. Three runs without the third fix showed the same, with up to 5.8 s.

Two more defects of logic fit those episodes, and are fixed:

| Defect | In simulation | Fix |
|---|---|---|
| A logon that took over 1 s was abandoned, and the next one waited behind all others, abandoned ones included | 20 logons of 100 ms took 30 handshakes and 3.0 s; now 20 and 2.05 s | The attempt continues for up to 5 s while other relays are tried, and the first reply counts |
| The returned relay had no participants and so no lag. The relay with all of them was excluded, and they all moved at once | One exclusion; now none | For 30 s, a returned relay's capacity counts as the participants that it had |

## What remains

A move cannot be faster than its TLS handshakes, and until its participants have returned, one relay carries twice its load.

## Cost

A client can have two logons in progress. For 30 s after a relay's return, another one that sends slowly keeps its participants, unless further relays can take them.

## Test

`SlowLogonTest`, whose `movesWithinOneSecond` is expected to fail, and `EdgeExclusionTest`.
