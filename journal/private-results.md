# Private results, topics and snapshots

## Problem

A model that tried the service as an exchange ran a price-time engine on 96 products. A firm with only the role `results` read every
other firm's fills, and a late joiner had to replay all history to get a book.

## How a private result travels

| | With the key, filtered by the edges | One identical batch, with sections under per-firm keys |
|---|---|---|
| What an early ciphertext reveals | The number of private results | Their total length too, unless each is padded to 1,024 bytes |
| Hiding the recipient | Nothing names it | Each section needs a tag that only its firm recognizes, and equal tags or section lengths link one firm's fills |
| Bytes at each participant, for 100,000 private results of 40 bytes a second | 3.3 MB/s of commitments, and its own results | About 7 MB/s: every payload, with a 16-byte tag and a 16-byte selector. 105 MB/s with padding |
| The leader's work for a batch | One SHA-256 for each result, and one encryption | One encryption for each recipient |
| Keys to manage | None | One for each firm, logged, and replaced at every revocation. A leaked one opens all recorded history |
| Who must be trusted | The edges, which already hold every batch key | Only the replicas |
| Topics | The same mechanism | Need edge filtering anyway |

The bytes are computed from the layouts; the second design was not built. We chose the first, because topics need it in any case, and
because the second's only gain, edges that cannot read, does not hold while edges authenticate firms and hold the batch keys.

- **A third ciphertext in the tree's block** holds the private records, under a key that no firm gets. Sending them with the tree's key instead would copy
  them once for each parent, over TLS. Their length ends the block, because a results-only ciphertext is sent ahead before its key. The key repeats
  that length, since a trailer that was altered to 0 would otherwise drop the results silently.
- **The commitment covers the whole record:** labels, stream numbers and a 16-byte salt. The salts are an AES key stream, one key for 256 of them.
- **A session with topics gets an ordinary ciphertext,** which the edge makes from the results-only batch without its records. The client's path is
  then the same for every view, and market-wide sections reach it unchanged. It costs such a session 261 bytes a batch.
- **The leader refuses an unknown recipient,** not the ingress, whose registry may lack a firm that has just been added.
- **`gateway:7` is a recipient too.** The first version of the example engine needed a file that maps gateways to firms, which is stale after `firm add`.

Labelling costs the sequencer's thread 16 to 18 ns for a result without a label, 83 to 107 ns with one of 10,000 topics, and 340 to 470 ns for one of 600
recipients. That is thread CPU time in three loops of 2 million results of 40 bytes, with log-uniform names, on a busy AMD EPYC. For 200,000 results a second, half of them private,
it is about 5% of that thread. Without results, a block in the tree is 4 bytes longer, its key 20, and the feed is unchanged.

## Results beside the peak load

The target was a p99 at most 20% higher with 200,000 results a second. It is missed by a factor of ten or more: 396, 364 and 273 ms, against 179, 28 and 21 ms
in alternating runs on 32 vCPUs. The vCPUs waited 39, 0.4 and 11 s with results, and 108, 1.4 and 0.4 s without. Under 0.001% of the orders were refused with results.

The window stage has nearly all of it, while merge, commit and release each stay under 15 ms at p99. The publisher's rate fell to about 100,000 a second for seconds at a time, and then caught up.
We did not find why. Two guesses are untested: the publisher, an unpinned JVM, takes CPU from the load threads of a host that already uses 28.6 cores; or its ingress worker falls behind.

`bench` does not know this publisher, so it counted 6.5 to 6.6 million `duplicated` records, about the number of results. It also counted 21 to 24 `gap` violations in each run.
The checker reports one for each participant that ends before the last recorded batch, and the publisher continues after the load. Those reports' messages were not kept, so two smaller runs checked it.
With a publisher that outlived the run, four participants lacked only the last 617 records. With one that stopped first, there was no `gap`. A publisher in the scenario file would avoid both counts.

### After the changes of 0.5.0

The publisher was confined with `taskset` to the five CPUs without a pinned thread, and held its rate. `peak.toml` ran with a warm-up of 9 s and 7 measured seconds, on 32 vCPUs of an AMD EPYC, alternately without and with 200,000 results a second.

| Latency in ms | Without results | With results |
|---|---|---|
| p50 | 12.1, 7.0, 6.8 | 7.5, 8.1, 6.2 |
| p99 | 53, 29, 11.6 | 18.5, 19.7, 12.1 |
| p99 of acknowledgements | 39, 17.9, 16.8 | 18.7, 20.6, 16.9 |
| vCPU wait, s, with a further scenario | 76, 0.5, 0.3 | 0.5, 0.5, 0.3 |

The target of 1.5 times is met in each pair, and no order was refused beside the results. The worst run with results has 1.7 times the p99 of the best without. The runs differ mostly in the participants' last delivery.
The runs include all of this release's changes to the leader until then, so they do not show which one helped. An earlier single run on 28 busy CPUs had 63 ms against 26, nearly all of it in the last delivery.
Before those changes, a profile showed results as about 12% of a sequencer thread that orders already kept 80% busy.

## The cost of a result

The figure above covers only labelling. `bin/leader-benchmark 5 2e3 2 -DresultsPerSecond=500000` measures the whole sequencer thread, with names of 36 bytes and 600 recipients.
These are single runs on a machine with more busy threads than CPUs, in ns of CPU time for a result. The batches' hashes were the same before and after.

| Results | Before | After |
|---|---|---|
| In 96 topics | 550 | 400 |
| Private | 670 | 770 |
| In 100,000 topics | 5,400 | 1,700 |

The changes were measured only together, and the private results' difference is within that machine's noise.

- A buffer's hash code is linear, so names that differ in their last digits collided. `StreamKey` mixes each word.
- The table sorted all topics to forget an eighth of them, and again for each snapshot. A list in the order of use needs no sort, and forgets the same topics.
- A name is validated 8 bytes at a time. Each reader still validates it: all of them together take about a tenth of the time.

The remaining profile is flat for few topics. SHA-256, which no design avoids, is a tenth of a mixed load. With 100,000 topics, over half is cache misses in the two tables, the leader's and the committed one.
A flat open-addressing table would halve those misses, and was not built, since no order waits for them any longer.

## Proving that nothing is missing

The plan was a counter for each stream, and the heads of the changed streams in each key. That has two defects. A head that the edge computes
from the results that it sends proves nothing about its own omission. And a client needs all heads at its start, at any position
in the log, which no node has. So each result carries the sequence number of its stream's previous one, written by the leader. The first result
after a start is then checked as well as any other, with no state at the edge. An omission shows at the stream's next result, and not before.

## Snapshots

Every replica keeps each topic's latest complete snapshot in its state, so a start costs one lookup on a log of any length. The first and the last part are
marked. With only a mark for the last, the parts of a publisher that crashed would join its successor's snapshot. An end at the topic's next ordinary result
would make those parts complete. The relay holds the answer until the snapshot's last batch is released.

The table is bounded by forgetting the idle topics, not by refusing new ones: a market with 96 new products a day would reach any limit.

Not built: skipping the batches between a snapshot and the live end that hold none of the topics. The predecessor links would permit it.
