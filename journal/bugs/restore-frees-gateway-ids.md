# Open: a restore frees gateway ids

An independent model tester of the operator's tools found it by reading.

**Symptom.** A firm is added after a backup, the backup is restored, and another firm is added. It gets the first one's gateway ids. A participant that keeps its table of ids across
the epochs attributes orders to the wrong firm. The first firm's token stays invalid, and the restored log has none of its records.

**Cause.** `RegistryEditor.getNextGatewayId` follows the highest id in the registry, which the restore has put back.

**Attempts.** None was built.

| Option | Obstacle |
|---|---|
| Skip a block of ids in each epoch | No block is large enough for an import, and there are only 4,096 ids |
| Witnesses store and report the highest id | It needs a logged lower bound in the registry, and `firm add` would have to wait for every witness. A restore after the loss of all hosts has none |

Either would also give a firm new ids when its `firm add` is repeated [after a loss](../../docs/operations/recovery.md#after-a-loss). Today, the lost commands in their original order assign the original ids.

**Test.** `ControlServiceTest.restoreFreesNoGatewayIdThatIngressHasSeen`, an expected failure.
