# JVM options of a node

## Problem

A node may use 2 GiB, may not pause for more than 1 ms, and must start quickly. The launcher, the local cluster and
systemd must not drift apart.

## One place

The options are Java argument files in `server/src/main/resources/jvm`. The launcher passes them with `@`, the local
cluster copies them from its class path, and the systemd unit calls the launcher.

## Choices

- **ZGC**, for its pauses. Its price is that the JDK 25 AOT cache holds no profiles (`warm-up.md`).
- **A 1 GiB heap limit and 768 MiB of direct memory.** Just after a start, proportional set size was 734 to 742 MiB for a
  replica, about 600 for an ingress and 665 for a relay.
- **A pre-touched initial heap.** It began at 256 MiB, which was too small: ZGC grew the heap on hot threads
  (`transport.md`). It is now 512 MiB.
- **Exit on `OutOfMemoryError`**, like any other failure of a thread: the cluster survives a dead node better than a
  half-dead one.

## What shortens a start

Seven nodes started together on an idle 8-core machine, one run each, with option 3 of `warm-up.md`:

| Change | All ready | User CPU | System CPU |
|---|---|---|---|
| None | 7.29 s | 45.0 s | 10.7 s |
| No pre-touch | 7.13 s | 44.9 s | 9.1 s |
| AOT cache (classes only) | 6.62 s | 42.5 s | 8.8 s |
| C1 only | 4.19 s | 21.9 s | 7.4 s |

We guessed that pre-touching would dominate. It does only the first time that a virtual machine's memory is used: that
start took 15 s for nine nodes. Otherwise C2 is half of the cost, mostly for ciphers and elliptic curves, and it cannot
be left out, because TLS needs its intrinsics. Transparent huge pages made no difference to one node's start (0.92 to
0.95 s against 0.87 to 0.91 s). One node restarted beside eight idle ones is ready in 2.3 to 3.2 s.

For the command line, building picocli's model of every subcommand was the largest avoidable cost. Building only the
named one took `explain --help` from the 0.67 to 0.94 s of `--help` to 0.40 s.
