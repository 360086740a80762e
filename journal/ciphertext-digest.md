# Authenticating live ciphertext

## Problem

Ciphertext travels over plain TCP, and its AES-GCM key goes to every participant. The tag therefore proved only
that some holder of the key had made the message. A firm on the path to another could hold back a ciphertext,
encrypt another batch once its own key had arrived, and have it delivered. The same held on the links between
relays. A test planted such a batch, which the client delivered. `FeedVectorTest` now covers it.

[Session tags](session-tags.md) later replaced the digest on some processors, and clients no longer share one.

## Cost of the primitives

One thread of Temurin 25 on AMD EPYC with SHA and VAES instructions, heap arrays, µs per message, mean of 6,000:

| Bytes | SHA-256 | AES-GCM | GMAC through `updateAAD` |
|---|---|---|---|
| 1,024 | 0.9 | 1.8 | 2.8 |
| 14,000 | 11 | 3.6 | 16 |
| 44,000 | 33 | 6.9 | 44 |
| 88,000 | 68 | 11 | 48 |

On a second host SHA-256 took the same, and AES-GCM up to 2.5 times as long. We expected GMAC to be the cheapest,
but it was slower than encrypting the same bytes.

## Options

Only the last was built. The other costs follow from the table.

| Option | Cost at 88 MB/s | Verdict |
|---|---|---|
| Trust the tag of bytes that arrived before any firm could have the key | None while that holds | Rejected. Integrity would rest on clocks. A reader that is behind, and every reader under `trusted_hold`, needs a digest anyway, and would compute it after the key |
| A keyed hash under a secret in the `Key` | Small | Unsound: the forger gets the same secret |
| A tag per session, or TLS on the data connection | 1.4% of a core per participant, on its relay worker and again on its own host | Rejected. It adds 7 µs to each 17 µs write of the relay, which limits the audience, and each link between relays needs its own |
| A signature | The digest, and more | Not needed: the key already comes over an authenticated channel |
| **SHA-256 of the ciphertext in the `Key`** | 6.6% of the leader's release thread, and of one core per participant. Relays copy 32 bytes | Chosen. It covers every hop |

The leader hashes before it sends, which delays the ciphertext by 33 µs of a commit's 700. A participant hashes on
arrival, so the time between key and delivery gains one comparison of 32 bytes.

## Clients that share a thread

Eight clients on one thread would spend 53% of it on equal digests. They already share a buffer after comparing every
byte, so the digest is now stored with that buffer. Each client compares it with the digest in its own `Key`. In the
benchmark a thread therefore hashes each batch once. That is the delay that a participant with its own core has,
but the benchmark's total CPU time understates that of a real audience.

Clients that catch up have their keys already, and would release a buffer before the next client has read its copy.
The pool therefore retains the latest 16 MiB, unless the client has its own thread.

## Version

Released clients reject any header version but 1, and the released Python client read `flags` as the last byte of
the block, so appending the field for everyone would have broken both. A header now carries the version in which
its message last changed. The relay sends a client the `Key` of its `Logon`'s version, and all clients share one
`Ciphertext` message. An older client stays open to the substitution, which harms only its own firm.
