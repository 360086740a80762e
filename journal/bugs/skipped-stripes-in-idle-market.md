# A relay's feed hung in an idle market after skipped stripes

## Symptom

Found by an independent model tester of the feed. After a pause of 4 s at the end of a burst, `tail` got 6,062 of 30,000
records, and then nothing.

## Cause

A relay whose stripes were 500 ms overdue told its parents to skip them, but its spool still expected them. Only a later
ciphertext turned them into a gap that is fetched.

## Fix

The relay abandons the ciphertexts whenever it skips their stripes.

## Cost

None.

## Test

`FeedProgressTest.fetchesBatchesWhoseOverdueStripesWereSkipped`
