# A leader with very little CPU time looks silent

Found by a developer (a model) in the simulation, while [tracing the marginal tests](overload-tests-are-marginal.md).

**Symptom.** When the replicas lose three quarters of their capacity, outcomes should take at most 500 ms from 2 s later on. In one of ten seeds they took up to 1.4 s, for another second. Nothing was lost.

**Cause.** The sequencer then has about a hundredth of a core. One duty cycle reads every full socket, and takes over 300 ms. The workers close their links for that silence, reconnect and resend their backlogs, and the leader asks their gateways to move.

On real processes, a sequencer that shared its CPU with 36 busy loops on a crowded host answered after up to 1.9 s, with 72% of its best goodput. That one run was not traced.
With 16 busy loops, at 1.5 million orders a second on eight CPUs of a less crowded host, one run had 685 ms and 78%. The targets are 500 ms and 90%.

**Attempt.** A limit of 1 ms on the sequencer's poll removed the silence in six seeds. But the leader then read one source at a time and proposed half as often, and the slowest outcomes took 777 to 1,150 ms, against 543 to 835 ms in that build.

**Partial fix.** [The workers' timeout now grows with the gaps between the leader's messages](overload-control-overshoots.md). With three quarters of the capacity lost, none of 24 seeds then had an action or missed 500 ms, against six before. Two of 12 further seeds miss it by up to 54 ms, as they did before.
With that fix alone and 0.025 cores instead of 0.04 for 6 s, outcomes still take 4 s and the leadership is transferred three to six times, in 12 of 12 seeds. In three of them the leader also suspected the workers. That remainder is not traced.

**Test.** `CapacityLossTest.severeLossOfReplicaCpuCausesNoAction` is an expected failure. It takes more CPU time away, so that every seed shows an action.
