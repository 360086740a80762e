# Two late firms keep a worker from waiting for reset gateways

Open. Found by the independent model tester of the fix for a logoff in a shared stall, which causes it.

**Symptom.** Eight firms' connections were reset while two others paused for 100 ms. 334 and 266 punctual orders were refused as `WINDOW_CLOSED` in two runs, and none before that fix.

**Cause.** `SlotCloser.isSharedStall` ignores how many firms have disconnected, so the worker starts no hold.

**What is left to try.** Suppress the hold only if the late firms outnumber the disconnected ones.
