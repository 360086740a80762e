# Open: a lost replica or admin key needs a new CA and a full stop

Known from the design.

**Symptom.** [The procedure](../../docs/operations/maintenance.md#certificates) stops every node, and every firm needs new credentials.

**Cause.** Certificates cannot be revoked.

**Fix.** None was attempted. It needs a list of revoked certificates in the log.

**Test.** `ControlServiceTest.refusesLostAdminKeyOnceItsReplacementIsInUse` is an expected failure: the previous admin certificate still reads the registry after its replacement has changed it.
A fix would add its command to that test, since after an ordinary renewal the previous certificate must stay valid until every holder has the new files.
