# A Python submission during the logon reported a restored log

Found by an independent model tester. One task entered a `Gateway` while another called `submit`, and the entry failed with "the log was restored".

**Cause.** `submit` took the order as number 0, and the client recognized its first logon by a next number of 0.

**Fix.** The client keeps the number of its first order separately, and `submit` raises until the first logon, as Java returns `NOT_LOGGED_ON`. The entry also waited for the outcomes of orders that
another task submitted after the logon, and could starve. It now waits only for those of earlier clients.

**Test.** `test_submit_raises_until_logon_and_does_not_delay_entry` in `test_logon.py`.
