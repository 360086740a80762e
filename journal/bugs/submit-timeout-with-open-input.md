# `submit` ignored `--timeout` while its input was open

## Symptom

Found by an independent model tester of order entry. With an open pipe and a paused ingress, `submit --timeout 8s` was
still waiting after 32 s. It did not notice that it was fenced either.

## Cause

The thread that checked the timeout and the state was blocked on the input.

## Fix

A second thread reads and submits, while the main thread checks the outcomes, the output and the state every 100 ms.

## Cost

One thread.

## Test

`CommandOutputTest.submitTimesOutWhileInputIsOpen` and `submitFailsIfFencedWhileInputIsOpen`
