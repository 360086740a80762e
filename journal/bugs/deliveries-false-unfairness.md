# The delivery summary reported a fair release as unfair

Found by an independent model tester of the operator's tools.

**Symptom.** Beside a firm with four feeds, a firm with one had a `first_share` of 0.60 against a `fair_share` of 0.30.

**Cause.** The summary assumed one draw for each connection. The relays draw once for each firm.

**Fix.** Both shares count each firm once in each batch, across all relays.

**Cost.** The summary keeps 4 more bytes for each batch, and 2 bits for each firm that received it.

**Test.** `DeliverySummaryTest.countsOneDrawForFirmWithSeveralConnections`.
