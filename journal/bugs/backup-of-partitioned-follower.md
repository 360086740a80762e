# A backup of a partitioned follower lacked acknowledged orders

Found by an independent model tester of the operator's tools. `log backup` of a follower that was cut off from its peers
exited with 0, but lacked 4,000 of 4,200 acknowledged orders. The follower's `/ready` was 200.

**Cause.** The command read only files, and those of a partitioned follower look like those of an idle market. Readiness required no
leader; a replica is now not ready after 5 s without one.

**Failed attempt.** In 0.3.0 a replica incremented a counter in its `lock` file whenever it had stored the leader's last commit position, and
a command waited for two increments. With a follower's link limited to 1.2 Mbit/s, `log backup` and `orders` exited with 0 without seconds
of orders, because the position came from queued appends. A restart reset the counter, and failed a ready replica. Nothing that only
flows from the leader can show that it is recent.

**Fix.** A read barrier, in which each step causes the next, so that no clock or bound on a delay matters:

1. The command reads the replica's request count from the `lock` file, and takes a shared lock on one byte.
2. The replica sees that lock, writes a higher count, and only then sends the request to its leader.
3. The leader appends a marker, and answers with its position once it is committed. A deposed leader cannot commit it.
4. The command accepts only the answer to a request above the count that it read, or from a later incarnation. It succeeds if the range that it
   actually copied or read includes the position.

| Option | Verdict |
|---|---|
| An admin command to the leader | Rejected. `orders` and `verify` take only a path, and a replica's host would need the admin certificate |
| A Unix socket or a request file in the log directory | Rejected. Both need write permission, and a socket's path has at most 107 bytes |
| The leader answers with its commit position after a round of heartbeats | Rejected. Heartbeats have no round numbers, and a marker costs only 64 bytes |
| A flag to read a stopped replica | Rejected. It would break the documented upgrade. The command prints where the log ends |

`verify`, `explain`, `deliveries --names` and `log restore` had no check, and use the same one. `orders` lost its exemption for a time range that ends
before the log does, because a later entry can hold an earlier UTC time.

**Cost.** An idle replica tests one lock every 50 ms, and writes nothing. Without a leader, a command takes 15 s longer and exits with 2, although its output is usable.

**Test.** `MarkerRequestTest` in virtual time: a follower's link at a third of the load, an isolated follower and leader, delayed answers, a
restart, and an idle, halted log. `OperationsTest` and `IncompleteSourceTest` run the commands.
