# Confirmed outcomes stayed charged to their firm

## How it showed

Found by an independent model tester of [the outcome quota](dropped-outcomes.md), before its release. Publishers of
one firm in turn sent 400,000 results, confirmed them and closed. From about the 16th on, they were disconnected as
`THROTTLED`.

## Cause

The log recorded a confirmation only with a later outcome of the same gateway, so an idle or closed gateway kept its
last burst in the replicas' memory and in the quota.

## Fix

A worker reports when a session has confirmed all its outcomes, at most once for 256 orders. The leader logs a
`ConfirmationRecord` if that releases at least 1 KiB.

## Cost

One small message and record after a burst. If the report of a closed session is lost, as in a failover, its outcomes
stay charged until that gateway logs on again.

## Test

`FinalConfirmationTest` and `OutcomeStoreTest.releasesQuotaButKeepsLastBlockOnFinalConfirmation`.
