# Four inputs were silently misread

## Symptom

An independent model tester of the clients saw two of them, and read two in the code. It noted them as leads. `deliveries` counted a directory twice if it was named twice, and the journaling example sent a byte-order mark as part of its first order.
`verify --signers` took a space after a comma for part of a name. The example engine ran with the role `results`, and so saw no order.

## Cause

None of these inputs was checked.

## Fix

The repeated directory and the role are refused. The mark and the spaces are ignored.

## Cost

None.

## Test

`TextArgumentTest`, `JournalingFirmTest`, `SignedRecordingTest` and `ExampleEngineTest`
