# `Gateway(logon_timeout_s=None)` raised `TypeError`

Found by an independent model tester of the clients. It is a regression of [an earlier fix](short-timeout-skips-backup.md).

**Symptom.** The constructor raised `TypeError`. Before, `None` meant no timeout, although the type hint did not allow it.

**Cause.** `IngressConnector` divided the value by 2.

**Fix.** `None` starts no early standby attempt, and the type hint allows it.

**Cost.** None.

**Test.** `test_logs_on_without_logon_timeout` in `python/tests/test_standby.py`
