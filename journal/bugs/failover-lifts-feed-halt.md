# A failover lifted the halt although no relay ran

## How it showed

Found by two independent model testers, of order entry and of the feed. With the only relay stopped, a new leader
acknowledged up to 179 orders before it halted again.

## Cause

The time without an edge relay's report existed only in the leader's memory, and started at 0 in each term.

## Fix

The log and the snapshots record the start and the end of this halt. A new leader continues it until an edge relay
reports.

## Other attempts

Halting every new leader until a relay reports was not built, because an ordinary failover would then refuse its
backlog.

## Cost

Control records have version 3.

## Test

`FeedHaltTest`.
