# `firm import` skipped the firms above the header

## Symptom

Found by an independent model tester of the clients. A table that was sorted together with its header added two firms of five, with exit status 0. `ACME` was also added beside an existing `acme`.

## Cause

Every line above the header passed for a title, and spellings were compared only within the file.

## Fix

A line above the header is refused if it has a valid name in that column, or fills every column. Names and zones are also compared with the existing firms'.

## Cost

A title that looks like a firm's name must be deleted.

## Test

`FirmCsvReaderTest`
