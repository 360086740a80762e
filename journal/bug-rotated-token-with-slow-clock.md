# A rotated token stays valid on a node whose wall clock is behind

## How it showed

Found by reading [the registry's design](firm-registry.md). The previous token of a rotation with an overlap works on
such a node after the overlap has ended. A restore also brings back the firms that were revoked after the backup.

## Cause

Each node compares the end of the overlap with its own wall clock, and the log never records the expiry. A restored log
lacks the later revocations.

## Fix

None yet: this bug is open. The expiry must be agreed between the replicas, so that no single wall clock can either
delay or hasten it.

## Test

`FirmRegistryTest.keepsPreviousTokenInvalidWhenWallClockStepsBack`, an expected failure. It does not cover the restore.
