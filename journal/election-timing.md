# Electing fast without electing needlessly

## Problem

The outage may be 250 ms after a kill and 400 ms after a pause or partition, yet a cluster on two
oversubscribed cores must not keep changing leader. A plain randomized timeout of 200 to 400 ms
misses the first target, and a shorter one misses the second.

## What is in place

- **A closed connection starts a pre-vote at once.** That is safe because a pre-vote changes
  nothing and is granted only by replicas that have lost the leader too.
- **No random delay before the first attempt.** Both followers lose the leader at the same moment,
  so a tie is broken by log and then by name. A replica yields to another only once per timeout;
  otherwise one that can send but not receive would hold everyone back.
- **A replica's clock skips its own stalls:** it advances at most 20 ms per duty cycle.
- **The timeout is four times the longest recent gap** between the leader's messages or the
  replica's own duty cycles, between 200 ms and 1 s. Gaps that reached the timeout are left out, so that one fault does not slow the reaction
  to the next.
- **A leader that resigns closes its connections,** and stands last.

## Measured

Outage as gateways see it, one run each of `faults.toml`, in milliseconds:

| | Kill | Partition | Pause | Full restart |
|---|---|---|---|---|
| 300,000 orders a second, 8 cores | 210 | 383 | 265 | 3480 |
| 2 million, 32 cores shared with other work (load average 60) | 327 | 421 | 286 | 2960 |

In the first run the sequencer led 32 ms after the second follower saw the connection close. The
rest passes before that, while the kernel tears down the killed process, and after it.

`smoke.toml` pinned to two cores at first needed 5, 3 and 2 terms, all while the processes were
starting. Some leaders resigned because their application had "stalled" when its thread had not
started yet, and others were starved for longer than the timeout. Three changes, made together:
a replica stands only once its application polls, its own stalls lengthen its timeout, and a new
cluster starts with the longest timeout. Three runs then needed one term each. A restarted replica
does not get the long timeout, because it would slow the reaction to a fault that follows.

A run of 600 s on the 8-core machine stayed in its first term, with retention keeping each replica
at a constant size. It wrote about as many bytes as the peak, in fewer and larger orders (144,000 a
second of 650 bytes). Ten minutes at 2 million orders a second were not run.

## Where an outage goes

One kill of the leader at the peak rate, with the changes in [recovery-load.md](recovery-load.md), in milliseconds:

| Connections close | Elected | First commit of the term | First batch committed | Longest wait of a gateway |
|---|---|---|---|---|
| 134 | 152 | 155 | 175 | 211 |

The wait also includes `max_release_delay`. So detection is most of it. Linux frees a killed process's memory before it
closes its files, which took 95 to 155 ms under load. An idle JVM with one socket, two runs each:

| Memory | Kill to close, ms |
|---|---|
| ZGC with 512 MiB touched, 200 MiB direct | 109, 104 |
| The same heap, no direct memory | 61, 65 |
| A 32 MiB heap, 200 MiB direct | 62, 59 |
| The same with huge pages for `malloc` (`glibc.malloc.hugetlb=1`) | 18, 12 |
| Shenandoah with 512 MiB on huge pages, 200 MiB direct | 66, 57 |

With huge pages for `malloc`, a real leader's connections closed after 94 ms. But a replica then needed 835 ms instead of
about 400 to allocate and load its log, presumably because the virtual machine's host has to supply each new huge page.
A hot thread that grows a buffer would pay that too, so it was not kept. ZGC's heap is shared memory, for which huge
pages are usually off.

The default `election_timeout` is now 150 ms instead of 200, which bounds both cases. It changes nothing on a noisy host:
one gap of 50 ms already raises the timeout to 200 ms. The whole `faults.toml` had no needless election; a run of ten minutes
was not repeated.

On two cores, `every-fault.toml` needed the same five terms with either timeout (four runs at 150 ms, two at 200 ms).

## A partitioned leader

One traced run of `faults.toml` on 32 cores had an outage of 324 ms, against a target of 250. The pause in the same run cost 238 ms.

| Election | The new leader accepts the workers | First outcome at a worker | Slowest gateway's outcome |
|---|---|---|---|
| 181 | 250 | 265 to 286 | 324 |

The second step is the excess. On 10 busy CPUs a process needed 26 to 56 ms from its first election to a built `Leadership`, and 6 to 26 ms in later terms. It loaded 66 classes in the first 110 ms,
mostly lambdas of the registry, the topology and the membership, which `LeaderWarmUp` does not reach. Nothing was changed.

A replica that was cut off under 5 s earlier can win the election, and then hands the leadership on as unfit. That added a second change of leader in two of three faults that were 6 s apart.
Its log line shows the present delays, which are 0, and not the earlier ones.
