# Gateways that had logged off stayed in the model

Found by an independent model tester of the core: all 60 were still listed after 35 s.

**Cause.** The fix for [large models](large-model-stalls-new-leader.md) asked whether the gateway had a logged session. A logoff leaves
that open, for a handover. The test had used gateways that never logged on.

**Fix.** The question is removed. A connected gateway has a clock summary four times a second, so 10 s without one show that it left.

**Test.** `ModelSizeTest.removesGatewayWithoutSummariesUnlessItIsDegraded`.

**Cost.** Not benchmarked separately. [The cost of all fixes](../cost-of-fixes.md) was measured together.
