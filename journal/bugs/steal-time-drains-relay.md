# Equal steal time drains a healthy relay

Found by [the CPU simulation](../overload-simulation.md). Every host lost 30% of its time in stalls of up to 20 ms. The leader drained one of two equal relays
after 16 to 43 s, in five of five seeds. No order was refused in the six runs of 10 s, one of which had a drain.

**Cause,** inferred from the code. Each relay's lag is noisy. `PeerHealth` adds the periods in which one lags and subtracts those in which it is ahead, which is a random walk
that reaches the window eventually.

**Fix.** The tolerance grows by the peers' recent peak lag, as it already did for ingresses, so a lag that a peer has also had does not accumulate.

**Test.** `StealTimeTest.stealTimeCausesNoAction`, which failed before.
