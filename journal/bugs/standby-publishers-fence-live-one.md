# Standby publishers used up the live one's logons

Found by an independent model tester. With two standby engines, a reset of the live engine's connection could keep it from logging on for a second, and a standby then fenced it.

**Cause.** A worker kept one logon limit, one standby connection and one pending logon for each gateway. Two standbys try eight times a second, and the limit is four.

**Fix.** Standby publishers have their own limit and slots. A connection starts with `Standby`, which did not say who sent it, so that message has a trailing `isConditional`.
A client of 0.4.0 identifies itself only in its `Logon`, and the worker then returns the token that its `Standby` took.

**Cost.** A publisher's gateway can cause 32 more logon requests a second at each worker. A standby of 0.4.0 can still close the live publisher's standby connection.

**Test.** `StandbyPublisherTest`.
