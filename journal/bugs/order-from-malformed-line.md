# `submit` sent an order from a malformed line

## Symptom

Found by an independent model tester of order entry. `{"payload": "SELL 10 42"}50"}` was reported as invalid, but the
order `SELL 10 42` was acknowledged.

## Cause

The reader returned an order at its closing brace, and met the rest of the line only in the next call.

## Fix

The reader checks that only white space follows up to the end of the line. It cannot ask the parser for the next token,
which would block until the next line.

## Cost

An order is submitted only once its line or the input ends, and two objects on one line are an error.

## Test

`OrderReaderTest.returnsNoPayloadFromLineThatContinuesAfterObject`
