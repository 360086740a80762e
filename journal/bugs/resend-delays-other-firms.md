# A gateway that did not confirm delayed the other firms

Found by an independent model tester of the core. The other firms' p99 latency was about 90 ms, against 15 ms without that gateway.

**Cause.** At its quota the gateway is throttled and logs on again, and each logon resent up to 8 MiB in one step. The other gateways'
outcomes waited behind them, on the link and in the worker.

**Fix.** Each resend sends 256 KiB at once. All resends then share 32 KiB in each 2 ms, and the gateway's new outcomes queue behind its
old ones. A throttled session ends only after its resend, since the gateway could otherwise never receive enough to confirm.

**Cost.** A gateway at its quota gets its outcomes in about 0.4 s, and the leader holds a copy of them meanwhile.

**Test.** `UnconfirmedOutcomeTest.resendDelaysNoOtherGatewayAndEndsBeforeItsSessionIsThrottled`. The other test of that class now
allows the resend 650 ms instead of 130.
