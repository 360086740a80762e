# The priority among pre-votes blocked the only electable replica

Found by an independent model tester of the core, on real processes.

**Symptom.** Three of five replicas ran with equal logs, and only the last by name reached both others. None was elected.

**Cause.** A replica that asks for pre-votes refused them to any later name with an equal log, for as long as it asked, and
even after it had become unable to stand.

**Fix.** The priority ends one election timeout after the replica can first ask, and needs a replica that may stand.

**Cost.** After that timeout, two replicas can split a vote.

**Test.** `ElectionLivenessTest.electsOnlyReplicaThatReachesMajorityDespiteItsName`.

## A shorter log

If the only replica that reached a majority had a shorter log than one of its voters, nobody was elected until the link was
repaired. One of two runs on real processes after the first fix had no leader; its commit positions suggest this case, but the
ends of its logs were not recorded.

That replica now [copies the better log](hung-replica-holds-floor.md#durable-records-on-the-hung-replica) and stands.
`ForwardingTest.onlyReplicaThatReachesMajorityLeadsDespiteShorterLog` shows it.
