# A paused worker called the orders that it had blocked late

Seen once by an independent model tester: an ingress was paused for 2.1 s during an outage of the leader, and then refused 37,435 punctual orders of two heavy gateways as `WINDOW_CLOSED`.

**Cause.** A resumed worker reads its sockets before it closes slots, so light gateways lose nothing. A heavy gateway's socket buffer was full, and the rest of its backlog arrived after that pass.

**Fix.** After a stall of four windows, a worker refuses a session's orders from that stall as `OVERLOADED`, until the session is punctual again. They also no longer count as evidence of backdating.

**The first fix missed reconnections.** A second model tester paused the only ingress while the replicas were paused. The clients logged on again, and about 21,000 orders still got `WINDOW_CLOSED`, because only the leader
told a new session about a stall. A logon within a second of the stall's end now gets it from the worker.

A worker now also [waits for such a backlog](backlog-after-worker-stall.md) while it arrives quickly.

**Test.** `PausedWorkerTest`.
