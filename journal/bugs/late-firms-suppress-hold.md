# Two late firms kept a worker from waiting for reset gateways

Fixed. Found by the independent model tester of the fix for [a logoff in a shared stall](ingress-cut-off-from-gateways.md), which caused it.

**Symptom.** Eight firms' connections were reset while two others paused for 100 ms. 334 and 266 punctual orders were refused as `WINDOW_CLOSED` in two runs, and none before that fix.

**Cause.** While two firms were late, a disconnected window expired after `max_window` without starting the hold, however many firms had disconnected.

**Fix.** A stall counts as shared only if most of the late firms are still connected.

**Failed attempt.** Awaiting a minority of disconnected windows for as long as the late ones still refused their orders, with two reset and four late firms. Such a minority is treated as it is beside punctual firms.

**Test.** `LostGatewayPathTest.refusesNothingOfResetGatewaysWhenOthersAreLate`.
