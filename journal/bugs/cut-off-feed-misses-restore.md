# A Java feed on a cut-off relay did not report a restore

Suspected by a model, and shown in simulation only.

**Symptom.** The log was restored to before a client's position while its relay was cut off. The client stayed `LIVE` on that relay, with no batch and no error.

**Cause.** `ParticipantClient` ignored every rejection of a candidate session, because the active relay would report a real change too. A relay without a leader never learns of it.

**Fix.** A candidate's `HISTORY_CHANGED` ends the feed if the active relay has no leader and the candidate's has one, as in the Python client.

**Failed attempts.** None.

**Cost.** None.

**Test.** `reportsChangedHistoryWhileOwnRelayIsCutOff` in `CutOffRelayTest`
