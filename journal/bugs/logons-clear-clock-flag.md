# New logons cleared a wrong clock's flag and correction

**Found** by an independent model tester of the clocks.

**Symptom.** A gateway 1.5 ms away was flagged at 500 µs slow. From its sixth logon it was healthy, and after twelve it won 964 of 964 races.

**Cause.** On a long path without peers, a new baseline cannot tell error from asymmetry. The fit gave the inherited error and a good
clock equal odds, so its median fell short, and the next session inherited the smaller value. A new leader, or a session without an
echo, passed on no error at all, and errors under 60 µs were dropped, so a slow drift across handovers was never flagged.

**Fix.** `ClockHistory` holds what a session cannot find again: the flags, the time of the last refutation, and the error with the
asymmetry and round trip of its path. The leader logs each material change as a control record, so it also survives a restart of every node.
The inherited error has odds of 100 in the fit, and is passed on unchanged while the fit confirms it.

**Cost.** A control record of about 60 bytes for each change of a faulty clock. The clock summary has format version 5.

**Tests.** `ClockHistoryTest`, `ClockHistoryFailoverTest` and `StoredClockHistoryTest`.
