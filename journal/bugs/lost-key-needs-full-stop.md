# Open: a lost replica or admin key needs a new CA and a full stop

Known from the design.

**Symptom.** [The procedure](../../docs/operations/maintenance.md#certificates) stops every node, and every firm needs new credentials.

**Cause.** Certificates cannot be revoked.

**Fix.** None was attempted. It needs a list of revoked certificates in the log.

**Test.** None, because there is no command that a test could call. `bilbrook certificate` is no substitute: after a renewal the previous certificate must stay valid until the node has the new files.
