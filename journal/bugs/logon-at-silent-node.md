# A client tried every worker of a silent node in turn

## Symptom

Found by an independent model tester of order entry. With one of two ingress nodes paused, a firm's second gateway had
no logon within 15 s. Another model tester found that a Python participant had no feed for 17 s in the same way.

## Cause

After a failure the clients took the next endpoint of the list, which could be on the same node. The Java gateway waited
5 s and then 10 s there.

## Fix

Both gateways and the Python participant try each node before a second worker of any, and still reach every worker.

## Cost

None.

## Test

`IngressSelectionTest`, and `test_tries_each_node_before_second_worker` in `python/tests/test_relay_changes.py`
