# A feed stayed longer than needed on a relay that was cut off

## Symptom

Found by the test suite. `CutOffRelayTest.staysOnSlowRelayUntilPartitionEnds` failed once a longer `TreeKey` made its slow backup drain its backlog later. The backup passed the cut-off relay after 5.5 s, and the client had not moved after 6 s.

## Cause

The client allowed the cut-off relay another 500 ms to reach the backup's position, although it had not advanced for seconds.

## Fix

A server that has not advanced for 3 s is behind at once if another is 500 ms ahead in the same term. After a change of leader it keeps the allowance, because all servers were stalled.

## Cost

None.

## Test

That test, unchanged, and two cases of `protocol/vectors/endpoint-selector.json`
