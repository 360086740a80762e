# The start of `tail --from-snapshot`

## Problem

The command took 2 to 2.5 s on a log of any length, against a target of 1 s. We suspected the lookup, which waits for a message of the leader
and then asks a replica.

## Where the time went

From the times of `-Xlog:class+load`, on three CPUs of a busy host that also ran the cluster:

| Stage | Time |
|---|---|
| The JVM and picocli | 0.75 s |
| Credentials, logging, and linking the C library | 0.75 s |
| The warm-up of the ciphers | 1.45 s |
| The first TLS handshake | 0.75 s |
| Logon, lookup and replay | 0.2 s |

So the service took 5% of it.

## Changes

Five runs each, to the first line. The host was less busy than above, and the first row is from that earlier time.

| Version | Time |
|---|---|
| Before | 3.3 to 3.5 s |
| No warm-up for a client with topics, whose batches are short | 0.99 to 1.25 s |
| **Also three threads that load the network, TLS and the curve's table while picocli parses** | 0.90 to 1.03 s |
| Also only the C1 compiler | 0.65 to 0.79 s |

C1 alone was rejected, because only C2 uses the AES instructions, and `tail` may follow a busy feed for days. Without the warm-up, a snapshot of 64 MiB
is printed in 2.1 to 2.4 s. The full feed from the same position, with the warm-up, takes 2.8 to 3.1 s.

On an idle cluster with 32 vCPUs, the whole command takes 0.78 to 0.86 s in five runs.

The time to the live end still grows with the batches since the snapshot, which the relay reads one by one.
