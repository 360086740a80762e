# A restore at new addresses hid a return to the previous logs

Fixed before any release had it. Found by an independent model tester of the [sites](../cluster-sites.md), in two forms.

**Symptom.** In each, the running ingress and relay stopped nothing, 300 acknowledged orders were gone, and 50 sequence numbers were used again.

- The replicas got new addresses, a backup was restored, and the market traded. The earlier logs were then put back at the new addresses.
- A cluster was restored and moved one replica on 0.4.0, was upgraded, and was rolled back to before the restore.

**Cause.** An epoch ended only those of its own site. The restore had drawn a new site, and each log of 0.4.0 had derived its own from its own addresses.

**Fix.** A witness stores the replicas' addresses for each site, and reports a site that has run at the receiver's address as the receiver's own. A receipt holds the hash of the issuer's
replica addresses beside the site, and either may match. An epoch that a witness has seen only on 0.4.0 is ended by any later one.

**Cost.** A receipt is 11 characters longer. A cluster that moves onto its drill's hosts must first discard the drill's evidence, since that is the same execution.

**Tests.** `ChangedClusterRollbackTest.witnessRevealsPreviousEpochAtAddressesOfRestore`, `RollbackDetectorTest.laterEpochOfAnySiteEndsEpochThatWasWitnessedWithoutSite`
and `WitnessStoreTest.reportsSiteAsReceiversOnlyToAddressesAtWhichItRan`.
