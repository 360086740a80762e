# Outcomes of an incomplete `gather` were confirmed

## Symptom

Found by an independent model tester of the fixed clients. A program that stored outcomes only after `asyncio.gather` of
a basket lost some when it was killed.

## Cause

The gateway confirmed each outcome once its future's callbacks had run, while `gather` held it until the last one arrived.

## Fix

A confirmation waits for every order that was outstanding when the outcome's future was first observed. That covers
`gather`, `wait` and tasks without recognizing any of them. A future that nothing has observed yet defers the confirmation
for up to 3 s, since the ingress requires one within 5 s.

Confirming only after `result()` was rejected: a `gather` of tasks reads each result at once. The first version could
deadlock above the firm's quota, where the service takes the rest of a basket only after a confirmation, so `THROTTLED`
ends the wait.

## Cost

Under a continuous load, a confirmation comes one order latency later. If orders stay outstanding for over 5 s, as
without a leader, the ingress disconnects the gateway, which logs on again.

## Test

`test_confirms_no_outcome_of_incomplete_gather` and the five tests after it, in `python/tests/test_confirmation.py`
