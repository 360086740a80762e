# The delivery summary of one batch counted a whole replay

Found by an independent model tester of the operator's tools: `deliveries --summary --batch 32` counted 32 deliveries.

**Cause.** The option selected a replay that contained the batch, and the summary added the replay's whole range.

**Fix.** With `--batch`, a replay counts once. There is no cost.

**Test.** `DeliveriesCommandTest.summaryOfOneBatchCountsOnlyThatBatchOfReplay`.
