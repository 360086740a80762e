# `tail --format csv` wrote payloads as formulas

## Symptom

Found by an independent model tester of bad input. Cells started with `=`, `+`, `-` or `@`, in both payload columns.

## Cause

The printer lacked the guard of the other CSV outputs.

## Fix

Such a cell gets a leading apostrophe. Guarded text is also written to `payload_base64`, because a payload may itself
start with an apostrophe.

## Cost

A program that reads the CSV must prefer `payload_base64` where it is not empty.

## Test

`FeedPrinterTest.guardsCsvFormulasAndKeepsExactBytes`
