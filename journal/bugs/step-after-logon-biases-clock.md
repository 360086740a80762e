# A clock that was set right just after its logon stayed miscorrected

**Found** by an independent model tester of the clocks.

**Symptom.** A step of 500 µs to true time, about 0.8 s after the logon, left an error of 60 µs and a flag that came and went. In simulation
the error reached 170 µs, also after a slew.

**Cause.** No shift is judged in the first 16 blocks, so the step entered the filter's baseline and the envelope's with different weights. The
correction adds the fit at one to the shift from the other, and kept their difference.

**Fix.** In those blocks a step moves both baselines with it. A slew, which the host's two clocks do not show, starts them again, up to four times.

**Cost.** Each new start delays the first correction by about 1 s.

**Test.** `EarlyClockCorrectionTest`.
