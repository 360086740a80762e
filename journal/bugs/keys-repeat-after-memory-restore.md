# A node that resumed from a snapshot of its memory repeated its keys

Fixed. Found by a model's review of the code's assumptions. No virtual machine was available, so neither the bug nor the fix was shown on one.

**Symptom.** A resumed process would draw the same batch keys, session secrets, salts and leadership identifiers again. Firms that held those keys could read batches before their release.

**Cause.** The JDK's DRBG keeps its state in the heap and reseeds after 2^31 requests. Linux reseeds only its own generator when the hypervisor reports a restore.

**Fix.** `KernelRandom` has no state. Each draw hashes new bytes of `/dev/urandom` with the time in nanoseconds. The salts of private results, which were drawn 256 at a time, now start
afresh in each batch.

A resumed leader also keeps its leadership, so the lost commits look like its future. An ingress used to hold such a receipt until the log had outgrown it. It now reports a receipt that
stays ahead for three of the leader's updates, and a log that ends before it does not lead.

| Option | Verdict |
|---|---|
| Reseed at each leadership and periodically | A resumed leader repeats keys until the next period |
| The JDK's `NativePRNG` | It buffers the kernel's bytes for up to 100 ms |
| **A system call for each draw** | 743 to 973 ns for 16 bytes against the DRBG's 641 to 772, in three rounds of 300,000 draws on a busy machine. A batch takes about four |

**What remains.** A witness that connects later needs [fingerprints](memory-restore-keeps-leadership.md).
TLS keys of connections that are open in the snapshot are the JDK's.

**Tests.** `KernelRandomTest`, `ResultLabelerTest` and `WitnessStoreTest.receiptThatStaysAheadOfItsOwnLeadershipIsReported`.
