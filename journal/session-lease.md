# A session end is one lease

## Problem

The 1 s of cancel on disconnect was a timer that started when the log closed a session, and ran whenever a leader did. It
[ended live clients](bugs/session-end-after-long-outage.md) that had nowhere to log on, and [started late](bugs/no-session-end-without-ingress.md) for dead
clients of a silent worker. Ten new cases of `SessionEndTest` failed on that code, and three of `test_standby.py`.

## Design

| Part | Cases that need it |
|---|---|
| Each worker reports its logons as open, busy or closed. The lease runs only while some responsive worker accepts them | No ingress runs; every ingress is stopping |
| Only a connection at a responsive worker renews the lease, and its expiry closes the session | The ingress that returns is not the client's |
| A client without a session [renews its lease without TLS](#renewals-without-tls) | A storm of logons after an outage |
| At half of the lease the gateway is told to move, even while its worker may still reconnect. The logon waits for that worker, and stops the lease | Otherwise a live client would have about 125 ms |
| A client without a session connects to every node concurrently, in Java and Python | Another ingress's host is unreachable |
| A reconnection times the TCP connect alone, at 500 ms and without doubling | A silent host returns. A handshake at a busy ingress is no longer abandoned |

## Renewals without TLS

The extension for busy workers was wrong in both directions, as an independent model reviewer pointed out. Any firm's connections delayed a
dead client's end by 4 s, and a live client whose handshake waited for over 5 s still got one. The service could not tell whose
handshake was waiting, but only because the client had not said so. A client without a session now sends a `LeaseRenewal` on a plain
TCP connection, with an HMAC under its token's hash. The extension is deleted. The leader expires a lease only once it has read what the workers
had sent by then, which their answers to its status messages show.

| Option | Why not |
|---|---|
| A datagram | A firm's firewall may drop UDP, and its lease would silently lose the protection |
| A claim in front of the handshake, valid while that waits | A socket is not read while its handshake is queued, so the client's death would be seen late |
| The client's address identifies a waiting handshake | Firms can share an address |

On a local cluster, a proxy held a Python gateway's handshakes for 7 s. The feed got no end then, and one 1.02 s after the client had closed.

An eavesdropper can replay a renewal only to a leader that has not seen its number.

## Measured

Seven nodes and 600 idle Java gateways with cancel on disconnect shared 4 CPUs of a busy host, with the small-host profile. All replicas were killed, and restarted after 14 s.
Then the gateways' process was killed. The parts were not measured separately on real processes.

| Version | Session ends of live clients | From the first logon to the last | From the kill to the last of 600 ends |
|---|---|---|---|
| 0.3.0 | 658 | 7.4 s | 1.25 s |
| With the lease | 0 | 3.5 s | 1.28 s |

## Options that were not built

| Option | Why not |
|---|---|
| Extend a lease after each logon that the leader sees | It misses the handshakes that queue before the first logon, and delays every end in normal operation |
| Count open TCP connections as busy | One idle connection would extend every lease |
| Race the nodes, and cancel the slower connects | A near node that rejects logons would always win |
| A longer lease | A dead client's orders would rest for longer |

## What went wrong

- A restarted replica published a pending end 10 ms after the first ingress had connected, and a test required that. A live client
  cannot log on so soon, so that test now requires one lease.
- The first version counted no time until an ingress had confirmed the log, and so was up to one heartbeat late. Now only the expiry waits for that.
