# `orders` said that a firm within its rate limit had exceeded it

Found by an independent model tester of the operator's tools.

**Symptom.** A firm with four gateway ids and a limit of 1,000 sent 500 orders a second through one. The refusals said that it had "exceeded its limit of 1000".

**Cause.** Each gateway has an equal share of the limit, which the explanation ignored.

**Fix.** It names the share.

**Cost.** The `explanation` column has another text for a firm with several gateways.

**Test.** `RefusalExplanationTest`.
