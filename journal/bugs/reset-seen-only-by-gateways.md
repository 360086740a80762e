# Punctual orders were refused if only the gateways saw their connections reset

Left by the [hold for reset connections](ingress-cut-off-from-gateways.md#reset-connections-and-lost-replies), and known from its design.

**Symptom.** All gateways of a worker get a connection reset that the worker does not get. They log on elsewhere at once, and the orders of those milliseconds were refused as late:
19 to 135 orders of six gateways in the simulation. The market still waited 124 ms, because the worker awaited its silent sessions for `max_shared_stall`.

**Cause.** The worker sees only silence, and starts its hold after a shared stall. The leader had accepted the new logons by then, so they were no handovers.

**Fix.** Each fragment says whether its worker hears no gateway and could start that hold. The leader defers the logons of its gateways meanwhile. The hold's conditions, its budget and so the
bound on backdating are unchanged, and the clients need no change. A leader of 0.4.0 ignores the field.

| Option, none of them built | Why not |
|---|---|
| Defer every logon until the previous worker has closed its slot | If only some connections are reset, no handover follows, and their refusals would last 120 ms instead of 10 |
| Put the flag in `SourceReport` | It arrives up to 20 ms later, and a logon waits only 5 to 10 ms for its previous worker |
| Set the flag once every gateway is late | A gateway on demand is late only after 20 ms. The flag is set while no watermark is newer than the first missed deadline |
| Hand a gateway over whenever its worker is stalled | That needs no budget, so a firm could backdate during every stall that others cause |

**Cost.** A gateway that loses its connection while all others of its worker stall logs on only when that stall ends, and its orders until then are refused.

**Tests.** `LostGatewayPathTest.refusesNothingWhenOnlyGatewaysSeeTheResets` failed before the fix. `defersNoLogonWhileOneGatewayKeepsItsConnection` checks the partial case.
