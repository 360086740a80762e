# Open: a slow real-time clock after a reboot delays the restart

Found by an independent model tester, on real processes. It is a cost of [the fix for a jump of the only running host](only-running-host-sets-market-time.md).

**Symptom.** Two of three hosts are down, and the replica of one was demoted. The other reboots with its real-time clock 0.2 s behind, after the running host has stalled for 1 s. Every node loses market time until that clock is repaired. It also happened with 0.8 s and 20 stalls of 50 ms. The earlier code traded in all three runs.

**Cause.** `JumpAttribution.isOwnTimeDisputed` compares the difference with the sum of the node's gaps during the outage. A forward jump of its own clocks gives the same readings.

**Fix.** None. The earlier code took the wrong time after such a jump, which is worse than a wait.

**Test.** `TimeSynchronizerTest.onlyRunningHostKeepsMarketTimeIfItsStallExceedsErrorOfRebootedHost`, an expected failure.
