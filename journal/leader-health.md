# Replacing a slow leader

## Problem

Only silence toward the followers caused an election. A leader that reached no ingress, reached no
relay or ran for 2 ms in every 102 stayed leader. One acknowledged a million orders that nobody received.

## Options

| Option | Objection |
|---|---|
| Resign when the commit delay or the number of connections passes a limit | It cannot tell a slow leader from overload or from dead ingresses |
| Compare the leader's commit delay with an estimate for each follower | A follower is idle, so it always looks better |
| **Compare measurements that every replica takes alike, whether or not it leads** | Built |

The time probes already connect each replica to every node, so they supply the round trips and carry the
reports. Each measure has its own `PeerHealth`, so that dead relays do not hide a slow disk.

## What failed

1. **Equal slowness gave 99 elections in 8 s** of virtual time, with every node running half the time.
   A replica saw its own delays just after each pause, but its peers' from before it, so each found
   itself the slowest. Delays now count from their measurement on, a replica that finds itself slow is
   never a target, and delays below eight times the common wait for a CPU are equal. There is now none.
2. **A throttled leader resigned, and nobody noticed.** Its queued appends kept trickling in. Followers
   now stand against a leader that they still hear.
3. **The first rule for that was biased.** It compared a follower's one link to the leader with the
   others' best links. On a busy host it caused two elections in 52 s outside any fault. The leader must
   now be late, or report itself slow, without a break.
4. **A wrong guess: a probe's round trip does not depend on the role.** Between real hosts at 2M orders a
   second the leader sent 330 MB/s and a follower 3. Its probes took 10 to over 100 ms longer, and the
   leader changed 13 times in 20 s without a fault. The round trip is now the minimum over 200 ms less
   twice the mean's excess over it. And after a slow leader, its successor stays until it has led well
   for 5 s, four times as long after each relapse.

A leader whose links carry too little for the load, but whose probes pass, is not replaced. From one
leader that cannot be told from overload.

## Nobody can see the feed

If no edge relay reports for 2 s, orders are refused as `HALTED`. Holding them instead would fill the
ingresses' memory and trade them seconds late. The time exceeds that of a transfer, so a leader that
alone is cut off refuses nothing.

## On real processes

The four leader faults of `grey-failures.toml`, for 5 s each at 10,000 orders a second, in one run on a
host with a load average of 80. The leader changed once for each fault, and never otherwise.

| Fault | Outage, ms | Refused as `WINDOW_CLOSED` |
|---|---|---|
| Reaches no ingress | 1,160 | 4,563 |
| Reaches no relay | 336 | 177 |
| Runs a tenth of the time | 427 | 759 |
| 80 ms for each sync | 131 | 264 |

The host's own stalls refused 5,075 orders in the warm-up, so the refusals say little. An earlier run
had 1,570 ms and 15,944 in the first row, because the leader evicted every ingress before it was replaced.
