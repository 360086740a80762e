# A leader whose links carry too little is never replaced

## How it showed

Found in the project's own runs on real processes; see [leader health](../leader-health.md).

## Cause

Replicas are compared by the round trips of small probes, from which queueing is removed so that load alone changes no
leader. A link that passes probes promptly but cannot carry the load therefore looks like overload.

## Failed attempt

A leader reported itself slow once its commits had taken 250 ms longer than the measured delays explain,
for 3 s. That replaced the limited leader. But with every replica equally limited, the leadership moved twice in 16 s despite
the hold-down. Failovers under overload refuse orders, so the change was not kept.

Only a measurement of a follower's bandwidth could tell the two cases apart. It was not built: it adds traffic during overload, and
a short burst from an idle follower passes a traffic shaper that limits the leader, so equal links would again cause an election.

## Fix

The same rule, as the measure `REPLICATION` with a window of 2 s, under [the placement function](../placement-function.md). The successor logs the transfer and its cause,
and every replica then leaves a leader that is slow for that cause in office, for up to 5 min. Equal limits therefore cost one needless transfer in that time.

## Tests

`LeaderSelectionTest.replacesLeaderWhoseReplicationLacksBandwidth` failed before. `replacesLeaderOnlyOnceIfEveryReplicaLacksBandwidth` repeats the case of the failed attempt.
