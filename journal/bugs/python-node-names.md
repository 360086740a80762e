# The Python client could not reach a node named `ingress_1` or `10.0.0.5`

Found by an independent model tester of the clients.

**Symptom.** `TimeoutError` with a TLS error, for names that the cluster file allows and Java clients reach.

**Cause.** The client passed the node name as the TLS server name. The server rejects one with an underscore, and `ssl` compares an address with
the certificate's addresses instead of its names.

**Fix.** It sends no server name, and compares the verified certificate's name with the node's before it sends anything. There is no cost.

**Test.** `python/tests/test_node_names.py`
