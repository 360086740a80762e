# Clients left a healthy server after a pause of all replicas

Fixed. Found by an independent model tester of [the rule for cut-off servers](cut-off-relay-gets-lag-allowance.md), on an overloaded host. That rule introduced it.

**Symptom.** After 3 of 10 pauses of 4 s within one term, Python clients marked a server as behind that caught up 117 to 376 ms later. Once, five gateways and a feed moved. No client failed, and no order was in flight.

**Cause.** `Link.recordProgress` and its Python counterpart take 3 s without an advance for the server's fault. Here every server was stalled, and the first to report afterwards is 4 s ahead.

**Fix.** The rule also requires that the best server has been advancing for 500 ms, without a stall of 1 s. Otherwise the stalled server gets the usual 500 ms to reach that position.

**Cost.** A server that stays cut off when the replicas resume is left 500 ms later.

**Test.** Three cases of `protocol/vectors/endpoint-selector.json`, in both languages. The earlier case for a cut-off server had both servers stalled, so it required this bug. Its second server now advances, with the same deadline.
