# A leader whose links carry too little is never replaced

## How it showed

Found in the project's own runs on real processes; see [leader health](leader-health.md).

## Cause

Replicas are compared by the round trips of small probes, from which queueing is removed so that load alone changes no
leader. A link that passes probes promptly but cannot carry the load therefore looks like overload.

## Fix

None yet: this bug is open. It needs a measurement of each replica's bandwidth, or one trial transfer under lasting
overload.

## Test

None. The simulated network cannot limit one host's bandwidth while its probes pass. With the leader limited to 50, 150,
400 and 1,000 kB/s, the simulation replaced it each time.
