# A gateway's only standby could be on its session's node

Found by an independent model tester of the clients.

**Symptom.** A pause of that node refused about 200 Python and 100 Java orders.

**Cause.** After failed connections, a gateway logs on at another worker of its preferred node. Both clients then took the preferred
worker as their standby, in order to return to it, without comparing nodes.

**Fix.** The standby connection goes to another node whenever the credentials list one. The link that retries the preferred worker
stays open beside it, and replaces it only when that worker sends `Move`.

**Cost.** A third connection while a gateway is at another worker of its preferred node.

**Tests.** `StandbyNodeTest`, which refused 250 orders before, and `test_selects_no_standby_on_node_of_session` in `test_standby.py`.
