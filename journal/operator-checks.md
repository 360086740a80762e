# Checking the commands and runbooks as an operator

## Problem

Most alert runbooks had only been read, and three targets had never been measured: a search among 100 million orders in
2 s, an import of 600 firms in 10 s, and 100,000 results a second in Python at the peak rate. All figures are from one
32-core AMD EPYC virtual machine, through the release archive.

## Searching orders

`peak.toml` wrote 102 million orders and 4 million results, in 5.6 GB.

| `orders --at` one second | At first | Cached date and firm name | And a margin of 200 ms |
|---|---|---|---|
| A firm with 904 rows | Not timed on the idle host | 1.8 s | 1.3 s |
| A firm with 15,793 rows | | 1.8 s | 1.4 s |
| The busiest firm, 286,293 rows | | 2.1 s | 2.0 s |
| All firms, 2.1 million rows | 4.8, 5.0, 5.5 s | 4.2, 3.9, 4.3 s | Not timed |

The search read 1 s more on each side of the range, which is 220 MB at this rate. A penalty and a shape movement add up to
at most 200 ms, so that is the margin now. I expected the formatting of times to be most of an export's cost; it was a
fifth. A search without a time reads the whole log on one thread, in 13.7 s. `verify` reads it in 6.5 s on eight, so
parallel ranges could halve that. That was not built.

## Results in Python

| Publisher | Results a second that Python received |
|---|---|
| `submit --rate 106000` | 83,000 to 100,000 |
| Three of `submit --rate 38000` | 76,000 to 98,000 |
| `submit --rate 150000` | 58,000 to 95,000 |
| A loop over `GatewayClient.submit`, at 105,000 | 105,000 for 24 s, on 0.32 of a core |

The first three measured `submit`, which keeps at most 2,048 results outstanding. In the last, a result's median age was 11
to 17 ms, and the largest 63 ms. The publisher and Python had no CPUs of their own: 22 to 48% of Python's batches were marked
late, and the market's latency was 28 ms at p50 and 717 ms at p99. The benchmark does not know this publisher, so it counted
its results as `duplicated`. In the first run, the only one of 46 s, the load generator stalled after 41 s and 2.2 million
orders were refused. The cause was not found.

## Importing firms

600 firms from a file with semicolons, CRLF and a byte order mark took 3.5 s. Of 65 ways to save one small table, none was
misread, and each rejection named its cause. `2.0` and `50 000` are now accepted. `50.000` and `50,000` are not, because
their value depends on the locale.

## Runbooks

Each alert but `BilbrookDiskFilling` was provoked on a loopback cluster until a real Prometheus showed it as pending. For that
one, only the failing export and the halt for lack of space were provoked. The steps with `sudo` or `systemctl`, and a move by
DNS, were not run.

| Finding | Change |
|---|---|
| An excluded ingress was `ready`, with no gateways, and no alert fired | `status` and `BilbrookNodeAvoided` show it |
| `tail --record` of the results feed wrote no batch, and `verify` then found no difference | Both fail |
| `orders` called a session end a result | It has its own outcome |
| Restarts of leaders raise `BilbrookFrequentElections`, and a move `BilbrookParticipantsLost` | The runbooks say so |
| With most replica clocks wrong, `BilbrookHostClockWrong` names the correct hosts | The same |

With libfaketime, two of three replicas started 8 h ahead. Trading resumed 0.8 s after their correction, and 1.3 s after that
of gateways that were 1.5 s behind.

## Tests that could not fail

Removing 21 safeguards left the tests that should cover them passing in seven cases: the epoch of a live
batch and the hash in its key, each in Java and Python; the epoch of a fetch; a replica that is backfilling; and a corrupt
ciphertext in the spool. Each has a test now. New tests of the relay's limits found two defects. Twelve firms that kept
catching up held a reader of old history at batch 11 of 100, so it now gets one turn in eight. And a completed fetch of 2 MiB
did not count against the 256 MiB.
