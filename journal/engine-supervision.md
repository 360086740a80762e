# Engine supervision

## Problem

A model that tried the service as an exchange killed the only engine, and `status` said nothing while orders piled up. Restarting an old primary
fenced the healthy standby that had replaced it.

## Decisions

| Question | Options | Choice |
|---|---|---|
| When is a publisher absent? | When its session closes, or after a lease | After 1 s. A healthy engine has no session while it moves to another ingress, and a standby would fence it there |
| What counts toward that second? | All time, or only while some ingress accepts logons | The latter, and from 0 under each leader. Otherwise an outage of the service would end in a race between the engine and its standby |
| Does a rejected standby wait in the library? | Retry inside, or a final error | A final error. The standby knows whether it has caught up, and the library does not |
| Is the halt without a publisher logged? | A record, or derived from the sessions | Derived. A leader that inherits no open publisher's session starts halted |
| Does a missing publisher make `status` fail? | Exit with 1, or print a line | A line, a metric and an alert. `status --wait` precedes the engine's start in every setup |
| Where is lag measured? | From the results, or at the engine's feed | At the feed. Payloads are opaque, so no result shows which order it answers |

`publisher_timeout` is off by default, because a market can run without an engine.
