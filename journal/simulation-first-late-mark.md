# Some simulation seeds report a late mark before the first fault

Found by a model, whose additional simulated thread shifted the random sequence of `SystemSimulationTest`.

**Symptom.** `keepsPromisesWithDefaultSettings` fails with "a refusal or a late delivery before the first fault" for 14 of the first
270 seeds: 38, 41, 44, 56, 142, 164, 167, 188, 197, 205, 220, 224, 232 and 269. All have steps of 250 µs, and the last mark comes within
60 ms of the first trade. The 30 seeds that run by default pass, but a change that shifts the random sequence selects others.

**Cause.** Traced in seeds 38, 41 and 44. Until the relays report the delay of the cluster's first keys, about 70 ms after the first
batch, the release time allows nothing for it. The keys' hops, of up to a step each, then follow the release time, and the client's lower bound
on the lag reaches 1.0 to 1.25 ms. Its bounds on market time are 0.78 ms apart, and a relay's clock may lead by 0.25 ms, so it cannot prove a lag
below the `spread_target` of 2 ms.

A later search found 5 in seeds 30 to 429: 142, 205, 220, 232 and 383. In each, the marked batch's release time equals its commit time. In all but 220,
the socket buffers hold 1,024 bytes and the batch has 859 to 950, and it arrives up to two steps after the short batches around it.

**Decision.** No change. The mark is correct, since a client marks a delivery on time only if it can prove that. The test's period without
faults starts before the tree is measured. Starting it later was not tried.

**Independent check.** A model reviewer, which wrote none of this code, recorded the true time of every delivery in the period without
faults, for seeds 0 to 429. No promise is broken.

| Measured | Result |
|---|---|
| Deliveries and refusals | 540,672 and 0 |
| Largest spread of a batch | 0.50 ms, against a target of 2 ms |
| Longest time from a release time to a delivery | 1.50 ms |
| Late marks | 9, on one batch in each of the five seeds, 1.25 to 1.50 ms after its release time and in the period's first 51 ms |

These deliveries were punctual. The [client's contract](../docs/clients/participant.md) marks a punctual delivery that it cannot prove, so the test
demands more than is promised. A violation ends a run, so these seeds never reached their faults. With the first 60 ms exempt in a temporary copy, all five pass
every other check. The test is unchanged.

**Attempt, not kept.** Assuming an initial key delay of a quarter of `spread_target` in `ReleaseSchedule` left this mark in 1 of 270 seeds, and a third in none. With a third,
`CatchUpTest.movesToRelayThatItsCredentialsDoNotList` received one more batch than it expects.
