# Hung log threads escaped the liveness check

Found by an independent model tester of the host. While `log-history` hung in a read, `/live` and `/ready` returned 200
and retention had stopped. While `log-writer` hung, the systemd watchdog was still reset.

**Cause.** The log registered only its consensus loop with the node.

**Fix.** The check also covers `log-writer`, `log-maintenance` and `log-history`, which run its probe between two steps.
`log-export` is [left out](hung-export-blocks-start.md).

**Cost.** A replica is not ready while one disk operation takes over 2 s, and systemd restarts it after 30 s.

**Test.** `BlockedNodeTest.livenessCheckNamesHungDiskThreads`.
