# A closed client's delayed logon fenced its successor

## How it showed

Found by an independent model tester of order entry. A path held a client's first `Logon` until that client had exited
and another had logged on. The logon then fenced the only running client.

## Cause

Instance identifiers are random, so the leader took any unknown instance for the later one. It also compared the attempt
numbers of different instances when it chose between two deferred logons, and let a deferred logon fence a client that
had logged on meanwhile.

## Fix

`LogonRequest` carries the market time at which the ingress accepted the TCP connection, and the log keeps that time for
the current instance. A client sends `Logon` only after the ingress has answered its TLS hello, so the connection of a
client that has exited is older than any of a later client. The leader rejects such a logon as stale. A client that
still runs repeats it on a new connection, so an error of market time costs only a retry. Each request is also compared
with the gateway's deferred logon, and only the later one remains.

## Other attempts

- The time at which the handshake completed does not work: the client's last handshake message is delayed together with
  the logon.
- A list of earlier instances was not built. It misses a client whose only logon is the delayed one.

## Cost

Control records have version 3, with 8 more bytes for a session.

## Test

`LogonOrderTest` and `DeferredLogonTest`.
