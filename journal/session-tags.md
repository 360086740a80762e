# Session tags

## Problem

Every participant hashed every ciphertext with SHA-256, because [all firms get the batch's key](ciphertext-digest.md). That was 0.65 to 0.84 ns of
about 1.4 ns a byte. In a prototype with 1,000 participants on 40 hosts, 39 hosts fell behind with SHA-256, and none with Poly1305.

## Primitives

Thread CPU time in ns a byte, for 176 KB on Temurin 25. The first column is from a model's earlier review on another host.

| Operation | EPYC with AVX-512 IFMA | EPYC family 25, model 1, without AVX-512 |
|---|---|---|
| SHA-256 | 0.84 | 0.65 |
| Poly1305, through `updateAAD` | 0.08 to 0.10 | 1.6 to 2.3 |
| GMAC, through `updateAAD` | 0.50 to 0.64 | 0.40 |
| AES-GCM decryption | 0.16 | 0.26 to 0.45 |
| AES-CTR | Not measured | 0.15 to 0.19 |

We expected Poly1305 to be fast on every server. The JDK vectorizes it only with IFMA, and both ends pay for a tag, so on the second processor tags
cost five to seven times the digest.

## Options

| Option | Verdict |
|---|---|
| Tags everywhere | Rejected by the table |
| GMAC on the slower processors | Rejected: twice 0.40 exceeds 0.65 |
| A universal hash of our own, such as NH | Not built. It would be fast without IFMA, but is new cryptographic code |
| Time both methods at the start | Not built: the result would follow the JIT's state and the host's load |
| Read `UsePoly1305Intrinsics` | Not built: it is a diagnostic option, which an application's JVM does not unlock |
| **Each end reads its CPU flags; a session has tags if both have IFMA** | Chosen. The tests force tags on, so that a seed runs alike on every host |

## Design

- **The nonce counts the session's `Ciphertext` messages.** A batch number repeats when a proposal is replaced. The key is derived from the session's secret,
  and a tag travels only inside an encrypted `Key`.
- **A tag is computed in the ciphertext's round,** before the leader's digest is known, and is sent only if the digest then matches. Otherwise the `Key` carries the
  digest, and the client rejects the bytes as before.
- **An edge hashes each batch once.** The first worker that ends its round does it, and the background check reuses the result. A worker whose key is due
  earlier hashes too instead of waiting.
- **Tags and digests come from a validated copy.** The spool reuses memory without a lock, so a worker copies, and then checks that the spool still holds the entry.
- **A ciphertext that was sent ahead is recognized by identity.** One that is fetched again keeps its id. Compared by id, the tag of altered bytes would have
  passed with the digest of the genuine ones.
- Ciphertexts of up to 8 KiB keep the digest: they leave with the key, where the relay's time widens the spread. So do history from a log, which an edge would
  have to hash for each reader, and the results-only feed.
- The client computes on arrival what the last long batch needed, so the `LogonReply` needs no field.

A model that had not written the code reviewed the keys and nonces by reading, and accepted them. It found a lost check of the minimum length.

## Each change by itself

Per delivered byte, from the primitives' costs.

| Change | With IFMA | Without |
|---|---|---|
| Session tags | Participant -0.75, relay +0.09; not measured in the product | Off |
| AES-CTR instead of AES-GCM in the client | Not measured | Participant -0.1 to -0.27, all between the key and the delivery |
| No sharing between simulated participants, eight on a thread | None from hashing, since a tag cannot be shared | Benchmark +0.57 |
| The background check reuses the digest | -0.84 for each byte of an edge's feed | None |

The GCM tag is redundant once the digest or session tag matches, because they arrive in one authenticated message with the key.

**What failed.** One AES-CTR call for the whole batch took 4.3 ns a byte at 176 KB, and 0.2 at 44 KB. The JDK splits long inputs in a loop that the
warm-up never entered, so the first long batch discarded the compiled code. The client now makes calls of 8 KiB.

## Not done

The cost per key, the copy from the socket's buffer (0.03 ns a byte) and the rule for the batch interval are unchanged.
