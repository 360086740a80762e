# One host's flood of handshakes delayed every other firm's logon

Found by reading the transport after the [measurement of misbehaving firms](../misbehaving-firms.md).

**Symptom.** A handshake waited for all 64 of another address that preceded it. 2,048 idle connections of that address closed it.

**Cause.** Handshake steps shared one FIFO queue, and a full listener closed its oldest handshake, whatever its source.

**Fix.** Steps run round-robin by remote host, and a full listener closes the oldest handshake of the host that has the most.

**Cost.** A lock for each step. A firm is unknown before its handshake, so firms behind one address share a turn, and a firm with
many addresses has many. The handshakes take as much processor time as before.

**Test.** `NioNetworkTest.floodFromOneAddressDoesNotPrecedeHandshakeOfAnother` and `floodFromOneAddressDoesNotCloseHandshakeOfAnother`
