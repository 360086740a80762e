# Market events

## Problem

A model that tried the service as an exchange found that a suspended firm could not cancel, that the engine was not told of suspensions or halts, and
that a deterministic gate closure needed a gateway of its own that sends the time.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Where is an event? | A record, or a section of the batch | A section. A record would shift every sequence number that programs compute |
| How is it announced exactly once? | A queue of events, or the difference between two states | The difference. Replicas derive what was announced from the batches, so a new leader needs nothing else. A change that could be undone before the next batch [is queued](bugs/undone-change-is-not-announced.md) |
| Before or after the batch's records? | | Before, so that `resume` can share a batch with the first orders. `halt` waits until no accepted order is left |
| What names a firm? | Its name, or its gateways | One event for each gateway. The feed never names a firm |
| Which time? | The leader's clock, or the batch's base time | The base time, [less the largest penalty](bugs/order-precedes-time-event.md) |
| Time in a halt? | | None. A halted log must stay unchanged, or every participant would be ahead of its backup |
| Does a batch of events carry a changed model? | | Only the first of a leadership. With 600 gateways a model has 87 KB, twice a second |

## What went wrong

A start at a sequence number found the batch that holds it, and so skipped the events since the previous record. An engine that had run from an empty log
would then differ from its replay. Starting earlier for everyone would make a client read a whole idle weekend, and the documented examples would print an empty batch.
So the earlier start is an option of `Locate`, and without it the libraries deliver nothing before the first record.

## Cost

An idle market now logs two batches a second. A restore of a backup that was taken without a halt therefore loses batches even if it loses no record, and
its participants get `HISTORY_CHANGED`. That is right for an engine, which may have acted on the lost time.
