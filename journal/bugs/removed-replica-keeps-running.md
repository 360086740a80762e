# A node that missed its removal kept running

**Symptom.** A replica that was cut off during `member remove` stayed up afterwards, and was never ready.

**Cause.** A node learned its removal from the topology, but the replicas refuse the connections of a node that is no member.

**Fix.** A replica answers a former member's announcement with a `RemovalNotice`, and closes the connection. The notice has only the epoch, because the node's key may have been lost.

**Limit.** The node must reach a replica that it knows.

**Test.** `LoggedTopologyTest.replicaThatWasCutOffDuringItsRemovalExits`.
