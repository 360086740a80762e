# A node never loaded its corrected key

**Found** by an independent model tester of the operator's tools.

**Symptom.** A node that started between the copies of a renewed certificate and its key failed every handshake, also after the key had arrived.

**Cause.** Only a reload checked the pair, and it did nothing while the certificate was unchanged.

**Fix.** `CertificateStore.loadMaterial` checks the pair, so such a node exits and its supervisor restarts it.

**Test.** `CertificateReloaderTest.refusesToStartBetweenCopiesOfCertificateAndKey`.

**Cost.** One signature at the start of each node and command.
