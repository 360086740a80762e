# A relay's failure and return disturb 1,000 participants

## Symptom

Found by a model that ran the benchmark with 60,000 orders a second, 1,000 participants and two edge relays, of which
one was killed for 3 s. Its participants needed up to 6 s to move. About 11 s after the kill, 440 to 680 participants fell behind again, by up to 4.8 s.

## Fixed: falling behind at the return

**Cause.** When the first participants returned, the restarted relay became the median one, with a tiny cost for each batch. The leader left
the loaded relay out as an outlier, and shortened the batch interval far below what that could send. Its participants stalled until enough had left.

**Fix.** A relay is no outlier for having more participants than the median one, at up to twice its cost for each.

These defects were fixed first, and did not end the second episode. Nor did eight participant threads in the benchmark instead of three.

| Defect | Fix |
|---|---|
| A logon that took over 1 s was abandoned, and the next waited behind all others. In simulation, 20 logons of 100 ms took 30 handshakes and 3.0 s | The attempt continues for up to 5 s while other relays are tried: 20 handshakes and 2.05 s |
| The restarted relay had no participants and so no lag, and the relay with all of them could be excluded | For 30 s, its capacity counts as the participants that it had |
| [A working session was closed to undo a move](return-to-cut-off-relay.md), [clients returned to a relay that was behind](return-to-lagging-relay.md), and [relays were excluded in turn](relays-excluded-in-turn.md) | See those files |

Three runs each on an otherwise idle virtual machine with 32 cores:

| | Until all were live after the kill | Fewest live afterwards | Largest lag afterwards | Late deliveries |
|---|---|---|---|---|
| Before the logon, exclusion and interval fixes | 2.4 to 5.6 s (two runs) | 320 to 556 | 3.3 to 4.8 s | 73 to 76% (two runs) |
| With the first two | 2.2 to 2.5 s | 210 to 395 | 3.5 to 6.0 s | 69 to 77% |
| With all, on another host | 3.2 to 4.5 s | 1,000 | 54 ms | 50 to 54% |

## Fixed later: the duration of the move, and late deliveries

The move still took over 1 s, and half of the deliveries were late. It could not be faster than 500 TLS handshakes, and one relay had twice its
load until they return. No profile has shown that these explain all of it. With 200 participants and three relays, the move took about 1 s.

[Standby connections](../endpoint-selector.md) removed the handshakes. The surviving relay's load remains a matter of sizing.

## Cost

For 30 s after a relay's return, another one that sends slowly keeps its participants, unless further
relays can take them. A relay with most of the participants sets the batch interval for all, up to `max_batch_interval`.

## Test

`EdgeExclusionTest`, and `SlowLogonTest`.

## Later runs

One run on 32 cores, with each participant doing its own decryption: the killed relay's participants had a delivery on time after 1.3 s, and no second had a latency p99 above 97 ms. But 80% of all
deliveries were late, before the kill too, with a spread of 5 ms at p50 and 23 ms at p99. In `fanout.toml` the last three seconds, after the relay's restart, had a p99 of 3.2 s. A relay then still asked
participants to return [during its warm-up](../catch-up.md#a-restarted-edge). One later run, on a noisy host and with other threads, had no second above 0.25 s; that does not isolate the change.
