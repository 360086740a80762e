# After a backward step of market time, every delivery was marked late

Found by an independent model tester of the core, on real processes.

**Symptom.** Market time stepped back by 15 s. Three of 13 participants kept their sessions, and had every delivery marked late for the remaining 52 s, although they were among the first.

**Cause.** `MarketTimeBracket` ignores a probe below its lower bound, which is right for an old echo after a forward step. That bound decays at 12.5%, so a backward step lasted eight times its length.

**Fix.** The bracket starts anew once the probes of 5 s have all contradicted it. Following the first one would have left deliveries unmarked if only the relay's host had been paused.
The Python client [followed the first one](paused-relay-hides-lateness.md), and now has the same rule.

**Test.** `MarketTimeBracketTest.followsLastingBackwardStepOfMarketTime` failed first.
