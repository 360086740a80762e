# Separate work for each participant, and a check after the load

**Problem.** The benchmark distorted its figures in both directions.

- Simulated participants of one thread kept one copy of equal ciphertexts, one plaintext buffer, one model and one SHA-256 digest.
  Real participants are separate firms. The digest takes 0.65 ns a byte on an AMD EPYC virtual machine, so 32 participants at 88 MB/s
  need 1.8 cores for it, and four threads computed an eighth of that.
- The checker took 780 ns an order, or 1.6 cores at 2 million orders a second, from the processes that it measured.

## Participants

Commit 9ae2d67c gave each session its own ciphertexts, digests, plaintext and model. On 32 cores `peak.toml` then had a latency of 7.9 / 26 ms, but `peak-baskets.toml`
530 / 2,000 ms, against 9 to 24 / 27 to 58 before. It was reverted until a session tag replaces each participant's SHA-256.
It is in force again since [session tags](session-tags.md).

A participant thread saturated at 770 MB/s ([load threads](load-threads.md)). Adding the digest predicted 540, so the layout plans for 420,
and adds up to three threads on 32 cores: `peak.toml` has 7 instead of 4. That is arithmetic, not a measurement.

## The checker

| Option | Result |
|---|---|
| Files, as in a distributed run | Not tried: they would be written to the log's disk, and delay its syncs |
| Leave the events in the checker's own queues | Not tried: they have fixed-size fields, and a full feed queue changes how long the checker waits for an event |
| A memory queue for each recording, merged by time marks | Not tried: once the memory is full, an idle recording would stop the merge |
| **One memory queue of encoded blocks, in the order of arrival** | Chosen. It reuses the recording format, and the order of arrival is the merge |

A run that would exceed the limit, such as `soak.toml`, is [checked from its start](bugs/soak-collapses.md) with a constant delay, and its summary says so.
No timed thread writes to the checker's queues any more, so the thread that allocated their chunks ahead is gone. A recording adds blocks,
up to 64 MiB, instead of waiting for the thread that empties them.

## Reverted too

With the deferred check and the larger layout (commit 22789061), three alternating runs of `peak.toml` had p99s of 233, 98 and 303 ms, against 38, 49 and 37 for
0.3.0, on a busy host. Single runs before that commit had 19 to 46 ms. Its two parts were not measured apart, so both were reverted.
They are now separate commits, so that each can be measured by itself.
