# The log lost stamps after wall clocks were corrected

## How it showed

Found by an independent model tester of the operator's tools. After a restart with clocks that were set back by an hour,
`orders` and `explain` printed stamps that were an hour wrong.

## Cause

Market time never goes back, so it was an hour ahead of the gateways. An entry stores a stamp as a 32-bit offset from
its corrected time, and the leader saturated that offset at 2.147 s.

## Fix

An entry in which any offset reaches that limit also has a `StampExtensionRecord` with the upper 32 bits of each. A
saturated offset without that record is from an earlier release, and `EntryView.hasStamp` reports its stamp as unknown.

## Cost

4 more bytes for each order of such an entry. Stamps that an earlier release lost cannot be recovered.

## Test

`LoggedStampTest`.
