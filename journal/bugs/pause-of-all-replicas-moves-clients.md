# Open: clients leave a healthy server after a pause of all replicas

Found by an independent model tester of [the rule for cut-off servers](cut-off-relay-gets-lag-allowance.md), on an overloaded host. That rule introduced it.

**Symptom.** After 3 of 10 pauses of 4 s within one term, Python clients marked a server as behind that caught up 117 to 376 ms later. Once, five gateways and a feed moved. No client failed, and no order was in flight.

**Cause.** `Link.recordProgress` and its Python counterpart take 3 s without an advance for the server's fault. Here every server was stalled, and the first to report afterwards is 4 s ahead.

**Fix.** None was attempted. The rule should also require that the best server has been advancing for some time.

**Test.** None has been written.
