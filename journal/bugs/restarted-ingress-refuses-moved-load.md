# A rolling restart refused punctual orders as `OVERLOADED`

Found by an independent model tester of the clients' record, on real processes of 0.4.0.

**Symptom.** Eight firms send a steady 12.8 MB/s while the two ingresses restart in turn, as the manual describes. In 9 of the 15 restarts that followed another, 592 to 3,224 orders were refused within 1 s of the SIGTERM.
None were in six restarts that first waited for the gateways to return to the restarted ingress, nor in six at 1,400 small orders a second.

**Cause.** A restarted ingress is ready before it has carried an order, since gateways return only after 3 s. The peak rate of its `OverloadDetector` was then 0, so all the moved load counted as excess, and a backlog of 100 ms started an overload.
The detector assumed that moved gateways only double the demand. The cold JVM probably causes that backlog; the real runs did not separate the two.

**Fix.** The backlog of the first second after another worker's gateways start to move is [exempt while it drains](../overload-capacity.md), like that of a new leader. Only the leader's report of a failure or a drain starts that second, so a firm cannot.

**Test.** `MovedLoadTest`, for a killed and a draining worker. Without that second, 1,218 and 1,174 orders are refused.
