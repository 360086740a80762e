# Results filled every disk during the halt for disk space

Fixed. Found by an independent model tester of the log's storage.

**Symptom.** Trading was halted below `reserved_space_bytes`, and a publisher went on sending 1.7 MB/s. At 0 bytes free, all three replicas exited within 1 ms of each other.

**Cause.** A halt refuses only orders, so that an engine can publish its last results. Nothing bounded those.

**Fix.** The leader's status names this halt in a trailing field, and an ingress then stops reading from publishers, as it does at its limit of unresolved results.

| Option | Verdict |
|---|---|
| Refuse results as `HALTED` | Rejected. An engine counts on every result being sequenced, and would lose the fills of the last orders |
| Hold them at the leader | Rejected. Their fragments would stay unresolved, and with them every later refusal's |

**Cost.** The last fills before such a halt can wait until it ends. Each logon of a publisher still passes 32 KiB.

**Test.** `HaltTest.resultsWaitDuringHaltForDiskSpace`.
