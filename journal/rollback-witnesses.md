# Lineages, witnesses and commit receipts

## Problem

0.3.0 recognized a rollback of every replica by horizons: an ingress stored the index and horizon of its last commit, and a replica
compared them with a sample of each term. `kept_sequence` came from two binary searches for the first term that began after a lost
commit's time. Time does not say which history an entry belongs to, and five known issues followed:
[no witness but the ingresses](bugs/rollback-of-every-disk.md), [a revoked firm's feed](bugs/rollback-serves-revoked-firm.md),
[a repeated epoch](bugs/second-upgrade-repeats-epoch.md), and [`kept_sequence` both too low and too high](bugs/stale-ingress-confirms-rollback.md).
A patch for the low value had caused a high one.

## Design

Each leadership logs a random identifier in its first entry. A *lineage* lists the leaderships of a log, each with its last index and
sequence number. Two logs that share an identifier are equal up to the earlier of its two ends. That one fact answers every question:

| Question | Answer |
|---|---|
| Does the log have this commit? | It has that leadership, to at least that index |
| Is the commit lost, or is the replica behind? | Lost only if the replica has delivered its log beyond that index. Before that, the existing rule keeps a shorter log from leading |
| May a witness overwrite its evidence? | Only with a lineage that covers it |
| What did a recovery keep? | The least common prefix with any witnessed history. The leader logs a lower value whenever a report shows one |

The horizon samples, the searches on the sequencer's thread, the two admin commands that copied reports between replicas, and six
fields between ingress and replica are gone.

## Options

| Question | Option | Verdict |
|---|---|---|
| What a node stores | The last leadership only | Detects the loss, but cannot find the common prefix: a start after the copy already begins a leadership that the log lacks |
| | Spans at growing distances | An ordinary restore of a backup from 20 elections ago would have proved only the span 32 elections back. Found by reasoning; `keptSequenceIsEndOfBackupAfterManyLostLeaderships` guards it |
| | **All 1,024 spans** | 32 bytes each. Only the last span is sent while the leadership lasts |
| What a relay stores | The highest registry version | A rolled-back cluster reuses version numbers, so one `firm add` would hide a lost revocation |
| | **The same lineage as an ingress** | It covers every registry version, and makes a relay a witness of orders too |
| Which link | The workers' links to the replicas | Relays have none, and they carry orders |
| | **The registry's link, on the control thread** | One implementation for both roles. The leader withholds the registry until it has verified the report, and a node serves nobody without one |
| Receipt | Epoch, index and horizon with a MAC | Reveals the size of a batch before its release, and cannot bound `kept_sequence` |
| | AES-GCM | Needs a nonce that is unique across ingresses and rollbacks |
| | **At most nine spans under AES key wrap** | Deterministic authenticated encryption in one JDK call. Opaque text, so a firm stores a string |
| Who judges a receipt | The leader, after a marker for each | 600 logons in a failover would each wait for a commit |
| | **The ingress, against the leader's latest commit, and then every replica** | A rolled-back log always has a new leadership, so the two lineages have diverged. A recent receipt extends the ingress's lineage, and is only held until the next commit decides it |
| A receipt of another key | Refuse the logon | Replacing the key would lock out every running gateway at its next failover |
| | **Ignore it** | The receipt names its key. One that names the right key and fails is refused, so a firm learns that its storage is damaged |
| The key's file | Its own | Every deployment script would have to copy one more file, or silently lack receipts |
| | **A second PEM block in each ingress's key file** | `certificate` writes it, so the upgrade needs no new command. An ingress without it trades, and warns |

A receipt of a later epoch reveals a return to its parent epoch. That would let a firm halt production with a receipt from a restore
drill that uses the same certificates, so the rule applies only within one [site](cluster-sites.md).

## Cost

The control thread encrypts one receipt for each ingress every 50 ms. A worker's reply costs one volatile read, and 20 replies a second to each
gateway carry at most 441 more bytes. A logon decrypts one receipt. Each election writes one more entry.

## What went wrong

- The JDK's key wrap throws `NegativeArraySizeException` for an empty input. A test of every truncation found it.
- The identifier's draw and the extra entry shifted the random stream of the ingress tests. Five clock tests changed their result under one
  shift or the other, in `JitterPenaltyTest`, `BackdatingRecoveryTest` and `ClockHistoryFailoverTest`: they held only for their seed's exact
  workload. Their leader now draws identifiers from another stream and commits that entry before it listens, which restores the workload.
- An idle leader did not act on a contradicting receipt: in `python/tests/test_receipt.py`, it kept leading for the test's two minutes. An index is a
  byte position, and the lost one was above the last entry's index but below the log's end. The detector waited for the next entry, and the log was not too short
  to lead. It now compares with the delivered position. An entry committed for each unverified report would also have worked, but only on a leader.

## Limits

All entries of earlier releases count as one leadership, so a rollback wholly among them is not located. If a receipt is the only evidence, and
more than four elections were lost, `kept_sequence` can be lower than the true common prefix. A node loads its file beside its first
connections and does not wait for a hung disk, so such a disk delays its evidence.
