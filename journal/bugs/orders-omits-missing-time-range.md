# `orders` silently omitted the part of a time range that its source lacked

## Symptom

Found by an independent model tester of the clients. It listed 10 orders of 20 with exit status 0, after retention had deleted the others.

## Cause

It compared the range with the source only if no row matched.

## Fix

It exits with 2 if the range starts before a source that lacks the first segments, or ends after a backup or an export. Without a start time, it names where such a source starts.

## Cost

A range that ends after a backup fails even if nothing was logged later, which the backup cannot show.

## Test

`IncompleteSourceTest.ordersFailsForTimeRangeThatSourceLacks`
