# An outage of 5 to 10 s ended every Python gateway's session

Found by an independent model tester of the order path.

**Symptom.** Each gateway with overlapping orders was disconnected for not confirming its outcomes, and had 196 to 1,516 punctual orders refused.

**Cause.** The Python gateway confirms an outcome only once the orders that were outstanding with it have theirs, in case a combinator withholds
it. The ingress counted the outage, in which it sent no outcome, toward its timeout of 5 s.

**Fix.** The timeout starts again while the worker's oldest order has waited for over 1 s. A timeout in the client instead would confirm outcomes
that the application does not have.

**Cost.** A gateway that never confirms is disconnected later during an outage. Its firm's quota still bounds the memory.

**Test.** `MalformedInputTest.countsNoOutageTowardConfirmationTimeout`
