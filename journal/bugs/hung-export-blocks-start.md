# A hung export mount kept every replica from starting

Found by an independent model tester of the host. With calls on the shared `export_directory` blocked, all three
restarted replicas were unreachable for over 60 s and logged nothing.

**Cause.** The main thread inspected the directory, only to log a warning.

**Fix.** Only the thread `log-export` touches the directory. The liveness check leaves it out, so that one mount cannot
make the watchdog kill every replica.

**Cost.** None.

**Test.** `BlockedNodeTest.onlyExportThreadInspectsExportDirectory`.
