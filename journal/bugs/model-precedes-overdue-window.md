# A subscription got an overdue batch early as its model

Found by an independent model tester of the clients, by reading.

**Symptom.** A firm that subscribed just after an overdue batch with a model was sent that batch, with its orders, before its offset
in the window. In the simulation it gained 0.86 ms.

**Cause.** `FeedStream.sendModel` did not wait for the batch's window.

**Fix.** It waits like any other backlog.

**Cost.** A feed that starts just after an overdue batch with a model starts up to one window later.

**Test.** `OverdueBatchFairnessTest.subscriptionAfterOverdueBatchGetsItsModelInSameDraw`.
