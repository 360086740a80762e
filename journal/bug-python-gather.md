# Open: outcomes of an incomplete `gather` are confirmed

## Symptom

Found by an independent model tester of the fixed clients. A program that stored outcomes only after `asyncio.gather` of
a basket lost some when it was killed.

## Cause

The gateway confirms each outcome once its future's callbacks have run. It cannot see that `gather` holds the outcome
until the last one arrives.

## Fix

None yet. Storing outcomes in a done callback, or awaiting the futures in turn, loses nothing. Confirming only outcomes
whose `result()` was read would cover `gather`, but [disconnects a program that holds its
futures](bug-python-early-confirmation.md).

## Cost

None.

## Test

`test_confirms_no_outcome_of_incomplete_gather` in `python/tests/test_confirmation.py`, an expected failure.
