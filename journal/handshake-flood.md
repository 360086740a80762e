# Limiting the processor time of one address's handshakes

## Problem

A replayed `ClientHello` costs its sender nothing, and the ingress about 1.3 ms. [Round-robin by address](bugs/handshake-flood-delays-logons.md) kept other firms' logons moving,
but the flood could still use every handshake thread. The target is that the other firms' p99 rises by at most 20%.

## Options

| Option | Result |
|---|---|
| A fixed rate for each address | Not built: a firm's gateways must all reconnect at once after a failure |
| Charge only connections that fail | Not built: idle connections fail after 5 s, and honest clients abandon attempts when CPU is short |
| Name the firm in the `ClientHello` | Not built: it changes every client. It is the only option that separates firms behind one address |
| **Charge every connection at the accept, and refund a logon twice** | A rejection as `UNAVAILABLE` is refunded too, so an outage spends no budget |

An address from which two firms have logged on has no limit, because a flood would lock out the other firm. Behind a shared proxy, a flood therefore costs what it did before.

## Measured

10,000 orders a second from 16 gateways on 4 CPUs of a very busy host. A script on the same CPUs sent one ingress 1,000 `ClientHello` messages a second from its own address. The runs alternated.

| | Cores of that ingress | The others' p99, ms |
|---|---|---|
| No flood | 0.3, 0.3 | 31, 40 |
| Flood, before | 1.2, 1.1 | 115, 126 |
| Flood, with the budget | 0.3, 0.4 | 41, 60 |

The rise fell from about 240% to 32 and 49%. Two earlier runs without a flood had 56 and 61 ms, so this host cannot resolve 20%.

A first attempt used `wrong_token_per_second = 400`. Its clients' own handshakes saturated the 4 CPUs, and p99 was 1,100 ms before and 692 ms after.
The benchmark's misbehaving firms now have their own loopback addresses; on the honest firms' address they would have no limit.

**On 32 cores the target is met.** `handshake-flood.toml` sends 2,000 recorded `ClientHello` messages a second beside 50,000 orders a second. It alternated with the same
scenario without the flood, on a virtual AMD EPYC. The ingresses answered 2,260 of about 43,000 connections in each run, and no order was refused.

| The others' latency, p50 / p99 in ms | First | Second | Third |
|---|---|---|---|
| No flood | 2.4 / 4.4 | 2.3 / 4.5 | 2.3 / 3.7 |
| Flood | 2.2 / 4.2 | 2.3 / 3.7 | 2.4 / 4.0 |

The budgets' first 1,024 connections were spent in the warm-up, so their cost is not in these figures.

## Relays

A relay worker uses the same budget. An ingress also limits each gateway's logons, and a relay had no such limit, so a firm with a valid token would have been
refunded for a flood. Its logons are refunded for the first 1,024, and then 10 a second. `RelayLimitsTest` floods a worker with and without a token.

## What remains

- The first 1,024 connections at each worker are not limited, so the low rates of `misbehaving-firms.toml` mostly are not either.
- An accept and its reset run on the worker's thread, at most 8 in a duty cycle. A faster flood needs a firewall.
