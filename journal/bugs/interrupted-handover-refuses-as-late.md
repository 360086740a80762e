# Orders were called late after a second logon in one handover

Found by a model developer's random overlapping faults in virtual time, in 3 of about 150 runs.

**Symptom.** After two faults of ingresses, up to 622 punctual orders were refused as `WINDOW_CLOSED`.

**Cause.** The leader forgot since when the service had delayed a gateway as soon as it accepted a logon. That session can end before it has resent anything: a paused worker resumes and reads a logon
whose connection is closed, or the new worker fails too. The next logon then counted as the gateway's own doing.

**Fix.** The leader keeps that time until the gateway's first clock summary. Those orders are now refused as `OVERLOADED`, and are no evidence against the firm. They are [still refused](resent-orders-expire.md), because no ingress could take them during the hold.

**Test.** `ResentOrderTest.refusesNothingAsLateAfterHandoverIsInterrupted` failed before the fix.
