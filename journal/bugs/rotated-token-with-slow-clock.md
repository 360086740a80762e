# A rotated token stayed valid on a node whose wall clock was behind

Found by reading [the registry's design](../firm-registry.md).

**Cause.** The operator's host computed the end of an overlap from its wall clock, and each node compared that with its own.
Either clock could lengthen or shorten the overlap.

**Fix.** Both use the median of the replica hosts' clocks, which market time already tracks. An ingress or relay loads its first
registry only once it has that time, and until then answers logons with "retry". It was not ready before then anyway.
Each `firm` command makes one more request to the leader for each read.

An independent model tester of this fix ended an overlap early with a jump of one relay's monotonic clock. A node that reads no
majority now advances that time by the slower of its two clocks (`TimeSynchronizerTest.utcIgnoresStepOfEitherOwnClock`).

**Not built.** Remembering an expiry would let clocks that are briefly ahead end an overlap for good.

**Limit.** A restored backup lacks the revocations that followed it, and no node can learn of them. The feed and publishing
therefore stay closed, and trading halted, until the operator has repeated them.

**Tests.** `ControlServiceTest.endsOverlapByTimeOfReplicasWhateverOtherWallClocksShow` and
`RegistryEpochTest.loadsRegistryAsSoonAsItKnowsWhichTokensHaveExpired`. They replace an expected failure that stepped back the time
given to the registry, which is no longer the node's wall clock.

**Cost.** Not benchmarked separately. [The cost of all fixes](../cost-of-fixes.md) was measured together.
