# The priority among pre-votes blocked the only electable replica

Found by an independent model tester of the core, on real processes.

**Symptom.** Three of five replicas ran with equal logs, and only the last by name reached both others. None was elected.

**Cause.** A replica that asks for pre-votes refused them to any later name with an equal log, for as long as it asked, and
even after it had become unable to stand.

**Fix.** The priority ends one election timeout after the replica can first ask, and needs a replica that may stand.

**Cost.** After that timeout, two replicas can split a vote.

**Test.** `ElectionLivenessTest.electsOnlyReplicaThatReachesMajorityDespiteItsName`.

## Still open

If the only replica that reaches a majority has a shorter log than one of its voters, nobody is elected until the link is
repaired. A fix needs a way to copy records from a replica that does not lead. One of two runs on real processes after the
fix had no leader; its commit positions suggest this case, but the ends of its logs were not recorded.
`OpenLogBugsTest.onlyReplicaThatReachesMajorityLeadsDespiteShorterLog` shows it.
