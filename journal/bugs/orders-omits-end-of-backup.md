# `orders` omitted the last orders before the end that it named for a backup

## Symptom

Found by an independent model tester of the feed. With `--to` at the time that its own error named, it exited with 0 and lacked 3 to 5 acknowledged orders, in 2 of 3 backups under load.

## Cause

It compared the range with the proposal times of the source's first and last entries, but selects orders by corrected time. Orders inside their window at the last proposal are in later entries.

## Fix

A copy is complete up to its last horizon minus the largest penalty and movement, which are 200 ms together. A source without the first segments is complete from 200 ms after its first entry.

## Cost

A range that reaches into those margins exits with 2, even if no outcome is missing.

## Test

`IncompleteSourceTest.ordersFailsForRangeThatEndsWithinPenaltyOfCopyEnd` and `ordersFailsForRangeThatStartsAtFirstRetainedEntry`
