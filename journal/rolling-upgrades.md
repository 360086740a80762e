# Rolling upgrades

## Problem

Every upgrade so far stopped the market, and [0.4.0 is to be the last that does](protocol-break.md). A released build cannot be changed, so it must already
tolerate whatever its successor sends and stores. Nothing recorded which formats a cluster uses, or which release a node runs.

## Options

Nothing here was timed.

| Question | Option | Verdict |
|---|---|---|
| Versions between nodes | Each link negotiates, as a firm's does | Rejected. Stripes, keys, batches and log records are forwarded unchanged, so one link's version would bind the others. Five handshakes would carry a field that 0.4.0 never reads |
| | **Each process announces one range of levels to the replicas, and the logged level selects every link's version** | Chosen. A reader accepts the versions of all levels in its range, so nodes need not learn a new level at the same moment |
| Where the level is | The log's configuration | Rejected. Only replicas see it, and a restore voids it although the restored records keep their formats |
| | **The topology** | Chosen. Every node already follows it, and every snapshot has it |
| What `finalize` checks | Ranges that the log records | Rejected. A stopped node may have been downgraded since |
| | **The processes that are connected to the leader** | Chosen. Every member that has ever started must be |

## The test

A switch in the product that claims level 2 would only test the commands. `NextRelease` instead compiles the node's sources with edits: every message block of the five schemas between
nodes is 8 bytes longer, the log's status has a further JSON key, and at level 2 the stored topology has a new version. `RollingUpgradeTest` moves seven real processes to that build
and one back, under one order a millisecond, and fails on any decoding error in their logs.

| Found | Fix |
|---|---|
| The time link took its least message length from the encoder, so the longer build refused this one's probes | Readers use the decoder's length. By reading, the relay's copies of stripe and key headers had the same fault |
| By reading: commands refused a reply with an unknown JSON key | They ignore it |
| By reading: a node below the logged level could not decode the topology, and would have reconnected for ever | The update carries the level outside the document, and the node exits with both levels |

## Not tested

- An upgrade at the peak rate, and the length of its pauses. Each step is a rolling restart.
- A level that raises the version of a wire schema. SBE encoders write one fixed version, so that release must select the encoder or the header by the level.
- A node that is downgraded between the leader's check and the commit exits like any other below the level.

## Not built

A node reloads a renewed certificate, but a new CA still needs a full stop, and there is no list of revoked certificates. A credentials file holds one CA in both client libraries,
and the existing CA permits no intermediate, so cross-signing cannot bridge two. A logged deny list can start at a later format level.
