# An added edge was a parent before it had started

Found by an independent model tester of the clients, on real processes with `edge_forwarding`.

**Symptom.** Five `member add` commands, 3 s apart on five edges, gave a healthy firm 91 and 102 late deliveries in two runs. With 12 s between them, none of 2,201 was late.

**Cause.** A new member had no limit on its children, and `ForwarderMonitor` gives an edge that has never reported 10 s, for the start of a whole cluster. Parity covers only one absent parent.

**Fix.** `MemberChanges` adds a forwarding edge with the limit of a failed one. The monitor, also that of 0.4.0, lifts it once the edge has reported for 2 s and is warm.

**Test.** `TopologyTest.givesNoChildrenToEdgeThatHasNotStarted` failed first.
