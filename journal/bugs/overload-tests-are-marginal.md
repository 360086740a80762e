# Open: overload control meets its limits only at some seeds

Found by the developers (models), when [an unrelated fix of the clock estimator](first-readings-count-as-step.md) changed the simulation's timeline.

**Symptom.** With commit c0c47823, three cases of `CpuShortageTest` fail. `commitDelayDoesNotLowerAdmittedRate` has 5% too little goodput, `lossOfReplicaCpuIsAnsweredQuickly` answers after 1.5 s instead of 0.5,
and `saturatedIngressKeepsItsGateways` refuses orders as `OVERLOADED`. Without that commit all pass, but the second passed at only three of six seeds of a slightly earlier build.

**Cause.** Not traced. That the estimator only perturbs the runs, and does not cause the failures, is an inference.

**Attempts.** None. The estimator's fix was reverted, which hides this bug and does not fix it.

**Test.** None fails today. Apply c0c47823, or run those cases with other values of `-Dsimulation.firstSeed`.
