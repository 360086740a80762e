# `deliveries` omitted rows after a flipped bit

Found by an independent model tester of the operator's tools.

**Symptom.** It printed 99 of 952 rows, and exited with 0.

**Cause.** The reader took any wrong length for the torn end of a file, and nothing covered the other bytes.

**Fix.** An entry's length must equal that of its content, also in files of format version 1. Each write ends with a checksum.
Only an incomplete last entry, or zeros up to the end of the file, count as torn.

The first version printed rows before their checksum, so zeros within an entry gave invented rows, as an independent model tester of
the feed found. Rows now wait for it, and a last write that ends in a zero sector is skipped.

**Cost.** 16 bytes for each write, at most ten times a second.

**Tests.** `DeliveryRecordTest.reportsEveryFlippedBitAndAcceptsEveryTornEnd` and `skipsLastWriteThatEndsInZeroSectors`.
