# A large model stalled each new leader

**Found** by an independent model tester of firms and bad input.

**Symptom.** After 4,000 gateways had logged on and off, a restart stalled the sequencer for up to 13 s, and two leaders resigned.

**Cause.** No entry ever left the model, and a new leader prepares the logged model, which is quadratic work, on the sequencer's thread.

**Fix.** A gateway that is not degraded leaves the model 10 s after its logoff. A new leader prepares at most 700 entries; from a larger model it keeps only
the degraded gateways. Preparing on another thread would have kept the market waiting just as long.

**Cost.** A returning gateway, and every healthy one after such a start, has the default distribution and no jitter penalty until the next model.

**Test.** `ModelSizeTest`.
