# A gateway's only standby can be on its session's node (open)

Found by an independent model tester of the clients. A pause of that node refused about 200 Python and 100 Java orders.

**Cause.** After failed connections, a gateway logs on at another worker of its preferred node. Both clients then take the preferred
worker as their standby, in order to return to it, without comparing nodes.

**Fix.** None has been tried. The return needs its own connection, beside a standby on another node.

**Test.** `test_selects_no_standby_on_node_of_session` in `test_standby.py` is expected to fail.
