# A reader of the log could renew any lease

Found by an independent model reviewer, by reading. The key of a renewal's HMAC is the token's hash, and the log and its backups hold that and the client instance. Their reader could hold off a dead client's
cancel on disconnect, or void a live client's renewals with a high number.

**Fix.** A renewal also carries a secret that is derived from the token itself. The logon has 64 bits of the secret's SHA-256, in bytes that were reserved, and the session record keeps them. The leader ignores a renewal with
another digest. The HMAC stays, because an eavesdropper sees the secret.

| Option | Why not |
|---|---|
| A random key in `LogonAccepted` | Any ingress must verify a renewal, also after the session's ingress and the leader have failed, so the log would hold that key too |
| A key derived from the ingresses' receipt key | That key is replaced in a rolling restart, which is when clients renew |
| A signature | The sequencer thread would have to verify it, or every worker know every session |

**Cost.** 8 bytes in a session record. It applies from format level 2 and each client's next logon on, because an ingress of 0.4.0 does not forward the secret. A client of 0.4.0 stays unprotected, and so does
one whose renewal has been read on the network by someone who also has the log.

**Test.** `RenewalSecretTest`, and the vectors of the protocol page in Java and Python.
