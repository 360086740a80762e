# A reset was reported as an orderly close

**Found** by a model reviewer of the project's outside assumptions.

**Symptom.** On connections with kernel timestamps, a reset or a keepalive timeout was logged as "closed by peer".

**Cause.** The kernel reports a socket's error once. Java's `recvmsg` call and Python's peek consumed it, and the next read found an end.

**Fix.** Java reports an error if `recvmsg` has failed, the next read finds an end, and the socket has no peer. It does not tell a reset from a timeout, since capturing `errno` would add to every read. Python keeps the error for the reader.

**Test.** `ConnectionTimestampsTest`, `test_socket_error.py`.

**Cost.** One system call when a connection fails.
