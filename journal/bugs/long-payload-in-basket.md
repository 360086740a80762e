# One long payload in a basket stalled the market

## How it showed

Found by an independent model tester of firms' input. With one payload of 1,024 bytes in each basket of 200,000 empty
orders, another firm waited up to 45 s for an outcome.

## Cause

Every order was charged with its gateway's longest pending payload, so a batch took fewer than 1,024 orders, after many
passes over all pending ones. Results were counted in the same way.

## Fix

That bound now only decides whether the unsorted selection is safe. Otherwise the [sorted
selection](equal-stamp-basket.md) reads each record's own length, as the selection of results always does.

## Cost

One more read of each record's header in those selections.

## Test

`LargeBasketTest.fillsBatchesDespiteOneLongPayload`: 60,001 orders took 67 batches before the fix, and take 4.
