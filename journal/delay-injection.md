# Injecting path delays and network faults

## Problem

A scenario gives each client one-way delays of 30 to 500 µs. The service estimates a clock's offset from the fastest
probe in each direction, and races are decided by 1 to 2 µs. Any delay that the injector adds by accident, and in one
direction only, is path asymmetry that the scenario did not ask for. Faults also need partitions of service nodes, on a
machine without root.

## Where to inject

| Option | Verdict |
|---|---|
| `tc netem` and firewall rules | Needs root and a class per client. Not tried |
| A TCP proxy | Doubles the socket cost. The kernel already takes half of the gateway threads' time at the peak rate. Not tried |
| **A decorator of the `Network` interface** | No system call, and the same class serves clients and nodes |

## The uplink: hold the message, or run the client in the past

The obvious design queues each message and writes it when it is due. The thread that does so drives 75 gateways and is
in a system call most of the time, and on two cores it sleeps for a millisecond at a time. So the write is late, and the
service sees a longer uplink. The downlink does not have this error: the message is read as soon as possible, and its
receive time is set to the read time plus the delay, however late the handler runs. Holding is therefore biased.

A gateway instead runs in the past by its uplink delay: its clocks and its schedule all read `now - delay`, and its
frames are written at once. The service cannot tell that from an exact delay. Jitter is a new lag after each message,
with the client's time held still rather than moved back. `ImpairedNetworkTest` shows both methods giving the same
delays in virtual time. Holding was not measured on real gateways; it was ruled out by this argument.

Participants still hold their few probes. Their delivery times are the headline figure, and should be plain readings of
the true clock with nothing subtracted.

## Delayed messages: one ring per connection, or a pool per thread

The first version gave each connection a growing ring buffer. With 1,000 participants that is 2,000 rings through which
the whole feed is copied, none of them in the cache. Buffers now come from a per-thread pool, most recently used first.
The gain by itself was not measurable on the busy development machine: the queue's `append` was 0.4% and 1.2% of the
participant threads' samples before and after, both in runs that had collapsed into replay for other reasons.

## Partitions

TCP hides dropped packets, so a partition is modelled by what an application sees: nothing arrives, nothing fails, and a
close or a connect in either direction takes effect only after the partition. A node learns of its partition from a
memory-mapped flag, and stops polling its sockets, so that not even a TLS handshake completes. The decorator is in the
benchmark module, and nodes start with it only in scenarios that need it.

Two differences from a real partition remain. The kernel still completes TCP handshakes and acknowledges data until the
receive buffer is full. And traffic resumes at once, where TCP would wait for its next retransmission, so recovery after
a long partition is faster here than on a real network.

## The old disk

`restore_old_disk` needs each replica's directory as it was at the end of warm-up, about 500 MB at the peak rate, and the
victim is not known until the fault. Copying then would disturb the first measured seconds, and stopping the node for
the copy would be a fault of its own. So the image is updated three times during warm-up, copying changed files only,
and forced to disk. Wiped directories are renamed, not deleted, because the other replicas share the file system.
