# A distant firm's logon broke declared bounds

**Found** by an independent model tester of the clocks.

**Symptom.** Two near firms reported no bound and were 500 µs fast. For 0.6 s after each logon of an honest firm 0.6 ms away,
orders 501 µs apart were inverted under bounds of 21 and 237 µs.

**Cause.** A report bounds an order in the gateways' time, and a causal bracket in market time. The two are comparable only if one
of them also covers the market offset's uncertainty. Without a reporter, the fit guessed that uncertainty from clocks that promise
nothing, and the new report was trusted against the guess. A reporter that just missed the offset never entered the fit, so its inversions lasted.

**Fix.** A fit says whether reports prove its uncertainty. Under an unproven one, a reporter's bound covers market time too.
Workers receive a fit at different times, so each side keeps its wider bound for 3 s after the fit changes kind.

**Cost.** The first reporter in a market without one has the causal bound for its first 3 to 4 s.

**Test.** `MarketUncertaintyTest.boundsHoldWhileDistantReportersLogOnAndOff`.
