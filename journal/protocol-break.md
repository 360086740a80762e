# One protocol break

## Problem

Both earlier upgrades stopped the market, because a reader accepted exactly one version and, in the gateway protocol, exactly one
block length. Eight planned changes touch the same four messages: logon, frame, key and batch. Designed one at a time, each would
move the others' fields. So they are specified together here, before any is built. They may change until 0.4.0 is released. The
protocol pages describe a message only once it works, and call an unused field reserved.

## Versions

| Option | Verdict |
|---|---|
| The header has the sender's newest version, and a reader accepts any later one | Rejected. It is SBE's convention, but it forbids a later version to change a field's meaning, and a corrupt version passes |
| A separate greeting before the logon | Rejected. It adds a round trip to a failover without a standby connection |
| **The first message has the oldest supported version in its header, and the newest in `maxVersion`** | Chosen. The server answers in the newest common version. A server with one version needs no further code, and a client that is too new gets the existing error, which names both versions |

Readers skip the unknown end of a longer block. A new message type needs a negotiated version, so an unknown template stays an error.
Links between nodes get the same rule with rolling upgrades. What every node or participant must be able to read, such as a batch or a
log entry, cannot be negotiated for each link. It starts at a logged format level, and 0.4.0 is level 1.

## Messages

A feature that most frames or keys do not use is a message of its own, so that it costs the others no bytes.

| Change | Gateway | Feed | Between nodes |
|---|---|---|---|
| Raw time | `rawMonotonicNs` ends the probe | The same | |
| Outcomes from the log | `OutcomeRequest`, `StoredOutcomes` | | `OutcomeQuery`, `OutcomeReply` |
| Slow confirmation | `Status.gatewaySequenceLimit` | | |
| Rollback witnesses | `Receipt`, `Logon.receipt` | | `LineageReport`, `LineageUpdate` |
| Endpoint selection | `ServerStatus`, `Endpoints`, `Logon.switchGatewaySequence` | `ServerStatus`, the option `standby` | |
| Standby engine | `Logon.isConditional` | | |
| Session tags | | The option and the flag `sessionTag` | |
| Streams | The order record's flags, below | `SelectTopics`, and results after the `Key` | |

- **Old outcomes are pulled.** A start number in the logon would push millions of outcomes at a slow link, ahead of the session's own,
  which is how a successor gets disconnected today. With one open request, the client sets the pace and the service holds one reply.
- **Progress is a market time, not a batch number,** because an idle market has no batches, and a client must still see which of two
  servers is cut off. A gateway reads the progress on its own frames from `Status.nextGatewaySequence`.
- **A session tag takes the digest's field,** so a key has one length under both methods. A flag in each key says which it holds, and a
  relay may send the digest until it has verified the ciphertext itself.
- **Keys carry no stream heads.** Each result names its predecessor instead; see [private results](private-results.md).

## Order record

A payload's length needs 11 of its 16 bits. The others become flags, so an ordinary order stays at six bytes.

| Bit | Meaning |
|---|---|
| 15 | An order is cancel-only, or a result is part of a snapshot |
| 14 | A topic precedes the result's payload, as a u8 length and UTF-8 |
| 13 | A recipient's firm name precedes it, in the same way |
| 12 | The result completes its snapshot |
| 11 | The result starts its snapshot |

## Batch, format 3

The 72-byte header keeps its fields, and gains a u16 header length and a u16 section count. A directory follows, with a u16 type and
an i32 length for each section. A reader skips an unknown type, and an empty section is omitted.

| Section | Content |
|---|---|
| Model | As in format 2 |
| Sources | Each distinct pair of gateway and declared bound, once |
| Source indexes, payload lengths | One bit-packed column each, with a base and a width for the batch |
| Times | Offsets from the minimum of each 16 orders; see [packed records](packed-records.md) |
| Marks | The indexes of cancel-only orders |
| Streams | For each public result its topic and its number in that topic. For a private one only a salted SHA-256 commitment |
| Events | Halts, changes of a firm and UTC time. They take no sequence number |
| Payloads | In record order, and last, so that they can be gathered before the columns' lengths are known |

The running hash covers exactly these bytes. Private payloads, recipients and salts are in the log entry beside the batch.
