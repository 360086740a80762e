# A restore freed gateway ids

An independent model tester of the operator's tools found it by reading.

**Symptom.** A firm is added after a backup, the backup is restored, and another firm is added. It gets the first one's gateway ids. A participant that keeps its table of ids across
the epochs attributes orders to the wrong firm. The first firm's token stays invalid, and the restored log has none of its records.

**Cause.** `RegistryEditor.getNextGatewayId` follows the highest id in the registry, which the restore has put back.

**Fix.** Each ingress and relay stores the firm that it has last seen with each id. A command that assigns ids asks them first, and gives a lost id only to a firm of the same name (`GatewayIdAllocator`).
So repeated commands assign the original ids in any order. The runbook now starts those nodes before it repeats the commands.

| Option | Verdict |
|---|---|
| Skip a block of ids in each epoch | No block is large enough for an import, and there are only 4,096 ids |
| Witnesses store only the highest id | A firm would get new ids when its `firm add` is repeated [after a loss](../../docs/operations/recovery.md#after-a-loss) |
| Names and ids, from the reachable witnesses | The first fix. A command that directly followed the nodes' start got no answer, or one from before a node had read its file, and gave a lost id away |
| Always wait for every witness | A lost host would block `firm add` in a cluster that has lost nothing |
| Wait for every witness once the log has been restored or recovered | The second fix. A node that was down blocked `firm add` for the rest of the cluster's life |
| Log the lost ids in the registry | A new version of a logged format, which a command of 0.4.0 would drop |
| **Wait until each witness has answered once in the epoch** | The command leaves the merged answers, with the epoch and the witnesses' names, in each witness's file (`GatewayOwners`). No logged format changes |

**Cost.** In the first epoch, such a command waits up to 2 s for a node that does not answer. In every later epoch, it fails unless each ingress and relay runs, is removed, or has answered such a command in that epoch together with one that runs.

**Still open.** An id passes on if no member has stored its assignment, as after the loss of all hosts. That is the same execution as one without the assignment, so only a refusal of every new id would prevent it.
A damaged `gateways` file counts as a lost one, as a model tester showed on real processes. Waiting for that node would last only until its restart, and was not built.

**Tests.** `ControlServiceTest.restoreFreesNoGatewayIdThatIngressHasSeen`, `restoreFreesNoGatewayIdUntilEveryWitnessHasLoadedItsFiles`, `assignsGatewayIdsWithoutWitnessThatHasAnsweredSinceRestore` and `WitnessStoreTest.gatewayOwnersOutlastRestartAndShorterRegistry`.
The second replaces an expected failure that required a new id, where the command now refuses. `restoreFreesNoGatewayIdAfterEveryWitnessHasLostItsFiles` is an expected failure.
