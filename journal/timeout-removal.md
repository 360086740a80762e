# Which timeouts can go

## Problem

The service has about 30 controllers and over 100 timeouts, most of them added after one bad run. Nobody had checked
whether each still does anything. This covers the log, the participant client and the transport.

## Method

One mechanism at a time was disabled in `218e81b6`, and the simulations of its area were run: 113 cases for the log, and 62
for the feed. They assert limits on outages, elections and late batches in virtual time. Where nothing failed, the next
step was to write the case for which the mechanism exists.

| Disabled | Failed cases | Effect | Decision |
|---|---|---|---|
| The leader's extra heartbeat 2 ms after a commit | 0 of 113, and 0 of the 32 of the system and retention simulations | An idle follower learns of a commit up to 15 ms later, instead of 2. Under load the next append carries it | **Removed** |
| The election timeout's growth | 1 of 113 | A leader that is often late is deposed | Kept |
| No candidacy without local progress | 1 of 113 | No progress in 30 s | Kept |
| Resigning for a replica that awaits admission | 1 of 113 | No progress in 30 s | Kept |
| Learning the floor again | 0 of 113 | New case: no recovery in 30 s once the floor's only holder is wiped | Kept |
| Waiting for reports of observed commits | 0 of 113 | New case: replicas on old disks start before an ingress can report the later commit | Kept |
| Reconnecting to a silent replica | 0 of 113 | None, but the simulation has no TCP retransmission backoff after a partition | Kept, unmeasured |
| Undoing a move between relays | 1 of 62 | The participant stays on a path that cannot carry the feed | Kept |
| Returning to the preferred relay | 2 of 62 | Participants do not return to a restarted relay | Kept |
| Faster first probes | 2 of 62 | Participants do not leave a slow relay in time | Kept |
| The longer timeout of the first logon | 0 of 62 | New case: a delay of 1.5 s sends the client to its backup relay. See also [fanout-cost.md](fanout-cost.md) | Kept |
| The logon timeout's growth | 0 of 62 | None, but simulated handshakes cost no CPU | Kept, unmeasured |
| The backoff by handshake duration | 0 of 198 | The same | Kept, unmeasured |

`StripedSender`, `SegmentAllocator` and `IdleController` were not disabled again. Their figures are in
[replication-flows.md](replication-flows.md), [segment-writes.md](segment-writes.md) and [transport.md](transport.md).

## Wrong guess

That a timeout which no simulation needs is useless. Of seven such timeouts, three only lacked a test, and one of those
protects acknowledged orders. `RecoveryTimeoutTest` and `FeedLogonTimeoutTest` now fail without them.
