# A busy host's summary exceeded the coordinator's message limit

- **Found by** a developer (a model), in a run of the full job, in the same hour as the change that caused it.
- **Symptom.** 24 of 99 load processes ended with "frame length 1509248 exceeds the maximum message length". One of them held the feed's recording, so the checker reported every order as lost.
- **Cause.** The summary had begun to list every stall of the run, in one message.
- **Fix.** Each second's stalls are a message of their own.
- **Test.** `CoordinatorLinkTest.uploadsStallsOfLongRunOnBusyHost`. It was written after the fix; the run was the failing case.
