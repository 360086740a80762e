# After about a dozen restores, every batch was late

Found by an independent model tester of the log.

**Cause.** Each restore adds up to a million to the term. A ciphertext identifier is the term shifted by 40 bits, so it is
negative from term 2^23 on, and wraps around at 2^24. A relay dropped every stripe whose identifier was not above the last
one, or above 0 at first, and had to fetch each batch from the log.

**Fix.** Relays compare identifiers by their difference, as serial numbers, and accept any identifier first. A restore starts a
new epoch, which resets the comparison. No format changes, and there is no cost.

**Test.** `SustainedReleaseTest.deliversOnTimeInHighTerms`.
