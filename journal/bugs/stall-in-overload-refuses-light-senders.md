# Open: a stall during a flood refuses light senders

Found by a model tester, with real processes on a busy host.

**Symptom.** One firm flooded through 2 gateways, and another sent 8 MB/s through 8. After a pause of all replicas for 400 ms, 1,201 to 5,566 of the light firm's orders were refused as `OVERLOADED`, in three of four trials.
None were refused without the pause, or in three trials of 0.4.0. Nothing was lost.

There appear to be two causes.

**Shedding, in the simulation.** [A stall in an overload counts as lost capacity](../overload-capacity.md), so it lowers the resolved rate, and the admitted rate falls to a fifth of that.
While the heavy sessions are limited, the light ones' backlogs also grow beyond three quarters of the mean. Pauses of 400 and 800 ms refused 1 and 127 simulated orders of light senders.

**An untraced cause, on real processes.** With the attempt below, 4 of 14 trials still refused light orders, 1,131 or more each. A temporary log in `LoadShedder` showed no refusal of a gateway that offered under 8 MB/s.
In at least one of those trials the flooding firm had no refusal at all. The counts are near multiples of 1,200, which is what one light gateway sends in the pause, and so are two of the tester's three.
`OrderAdmission` also answers `OVERLOADED` for an order that the service has delayed beyond its window, as in a handover. That is the lead, and it is unconfirmed.

**Attempt, not kept.** A session below half of an equal share, of both its worker's peak demand and a peak of the resolved rate that decays in 5 s, may queue that rate for the backlog's whole age.
A first version, with the current demand in place of its peak, passed both simulated pauses and the tests of `server/ingress`. Neither version removed the refusals on real processes, and no run of `CpuShortageTest` with either finished.

**Test.** `StallDuringOverloadTest` shows the shedding. The other cause has no test.
