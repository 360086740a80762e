# A publisher's rate limit was accepted and ignored

Found by an independent model tester of the firms' interfaces.

**Cause.** Results are never refused, but `firm add`, `import` and `limit` did not compare the limit with the role.

**Fix.** They refuse it. A stored limit still loads, and can be removed.

**Test.** `ControlServiceTest.refusesRateLimitForPublisher`.

**Cost.** Not benchmarked separately. [The cost of all fixes](../cost-of-fixes.md) was measured together.
