# A node name overwrote the receipt key

**Found** by an independent model tester of the operator's tools.

**Symptom.** `member add ca.receipt` succeeded, and replaced `ca.receipt.key`. No ingress certificate could be renewed afterwards.

**Cause.** The parser of the cluster file reserved only `admin` and `ca`.

**Fix.** `CertificateAuthority` refuses a name whose files hold another key, in any letter case, so the check covers every command. The parser is unchanged, so that a cluster with such a node can still remove it.

**Test.** `MemberCommandTest.completesInterruptedCommandsAndRefusesUnsafeOnes`.

**Cost.** None.
