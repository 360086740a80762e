# Refused orders hide a quiet backdater

**Open.** Found when market events shifted the random stream of `BackdatingRecoveryTest`.

**Symptom.** A gateway that sends an order every 5 ms, each stamped 500 µs early, was not flagged in 12 s with one of 12 seeds. Three more seeds took 3 to 4 s, and the others under 1 s.

**Probable cause.** The only evidence is an order that is stamped before the previous frame. The slow seeds had about a tenth of their orders refused as `WINDOW_CLOSED`, which is the share of such orders,
and the fast seeds few or none. So if the frames' phase lets their watermarks close the slot at once, that evidence is refused and not counted.

**Damage.** The accepted orders gain at most the time since the previous frame, as [any firm can](../../docs/concepts/limits.md#a-backdated-order-or-a-delayed-one) by backdating only some orders.

**Not tried.** Counting refused orders as evidence. It must not flag an honest host that stalls.

**Test.** An expected failure in `BackdatingRecoveryTest`, with the seed that failed.
