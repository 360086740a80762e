# Open: punctual orders are refused if only the gateways see their connections reset

Left by the [hold for reset connections](ingress-cut-off-from-gateways.md#reset-connections-and-lost-replies). It is known from the design, and has not been measured.

**Symptom.** All gateways of a worker get a connection reset that the worker does not get. They log on elsewhere at once, and the orders of those few milliseconds are refused as late.

**Cause.** The worker sees only silence, and starts its hold after a shared stall. The leader has accepted the new logons by then, so they are no handovers.

**Attempts.** None was built. The leader would have to defer a logon until the gateway's previous worker has judged its silence, which delays every such logon.

**Test.** None. The simulated network resets both ends of a connection together.
