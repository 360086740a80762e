# An added node could not write its data

**Found** by an independent model tester of the operator's tools.

**Symptom.** Under the shipped unit, a replica from `member add` exited with `Read-only file system`. A relay or ingress was ready, but stored no witnessed commit or delivery record.

**Cause.** The new entry always had `data_directory = "data/NAME"`, which lies below `/etc`. `replace --host` also dropped `bind` and `cpus`.

**Fix.** `HostDefaults` derives the three keys from the predecessor or a node with the same role. It uses the path as written, because the workstation resolves a relative one against another directory than the host does.

**Test.** `HostDefaultsTest`, `MemberCommandTest.completesInterruptedCommandsAndRefusesUnsafeOnes`.

**Cost.** None.
