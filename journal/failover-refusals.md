# Why failovers refused orders

## Problem

A leader failover should cost time, but no refusal. In nine runs of `faults.toml` a leader's
pause refused 27 to 11,892 orders in four, and a partition up to 25 in two. An ingress's kill refused 29,000
to 74,000 in six. The simulation refused none, because its hosts never stall and its processes die at once.

## Causes

Timestamps on each step of a handover at the peak rate, and the ingresses' logs, showed five.

| Cause | Evidence | Change | Refused in its simulated test: before, after |
|---|---|---|---|
| The eviction raced the gateways' logons | A killed process's sockets were still open after 166 ms, so the gateways left on silence. Their logons arrived 145 to 166 ms into the stall, and the eviction was due at 200 | The eviction waits while gateways are leaving, and its timeout is 250 ms | 971, 0 |
| A long backlog needs more than 50 ms to resend | One busy gateway took 51 ms for 21,892 orders. The refused counts were about the backlogs of the busiest gateways | After a failure the limit grows by the backlog's age, up to 100 ms | 515, 0 |
| A gateway can know of a failure before the leader | Found by reading: a new leader has no evidence about any source, so a zone's failure allowed no handover | The logon waits until the previous source has closed later slots or failed | Zone: 1,946, 0. Reset connections: 4, 0 |
| Load was shed before the outage was recognized | With the other four changes, a leader's pause still refused 39,448 and 121,221 orders in two of three runs, nearly all as overload. The backlog was over 50 ms old before the pause, so it passed 250 ms before the 200 ms that define an outage | The admitted share does not fall during a gap in progress | 116, 0 |
| The catch-up delays the gateways | Their frames were 5 to 28 ms late in the seconds after a failover, while they read its outcomes | Lateness is judged 50 ms later, falling to 0 in 3 s | Some, 0 |

The changes were measured by themselves only in those tests, and the last test checks the reason for a refusal, not a count.

The first guess was that the leader's pause overlapped the return of gateways to a restarted ingress. That
return starts 3 s after the restart, and the pause came after 2.

## Options for the catch-up

- **Extra slack whenever the backlog is old.** Not built: a firm without a rate limit could create the
  backlog, and then backdate by the slack. Only an outage or a handover after a failure starts the catch-up.
- **A constant 50 ms for 3 s.** Not built: a slot then waits for the idle frames of light gateways, which adds
  up to 20 ms to every order, and the latency would fall in one step.
- **A falling slack** was chosen. Its cost is that latency for the first 2 s, and a gain for a dishonest firm
  that docs/concepts/dishonest-firms.md states.

## An option for the resend limit

A limit that grows with the gateway's progress through its backlog would keep a dishonest firm's gain at 60 ms
beyond the failure's detection. It was not built, because such a firm can already delay its logon until the eviction.

## Waits after a full restart

In two of six runs of `faults.toml` the longest outage was 508 and 574 ms, though no single fault exceeded 318 ms. Both
lay in the window of the full restart, after a gateway's first outcome. The first guess was an ingress so full that it
deferred its refusals. Five logged runs, with the replicas down for 1 to 4 s, did not reproduce that length. They had waits of up to
283 ms for at most 17 gateways, when the cold leader started on the backlog or reached the part that had been shed.

Commit `9e11800` counted such waits with the full restart. A review rejected that, because they then counted against
neither target. They are in `max_outage_ms` again, and their cause is open.

## Result, and what remains

In ten runs of `faults.toml`, 28 of 30 leader failovers refused nothing in their window, and two refused 4 and 87 orders. That is
91 orders in 90 s of windows, against 508 in the 230 s outside any window.

The acceptance tool at the peak rate is another matter. With one fault at a time, a leader's pause refused 815,305 orders in one
run and 541,926 in another, all but a few as overload. In the second, a follower's pause refused 873,710 and a relay's kill 2.1 million,
and neither is a failover. The host was about 85% busy with 4 to 10% steal, so that set-up has no capacity for a catch-up.

| Acceptance run at the peak rate, same seed | `65d591e` | 0.1.0 |
|---|---|---|
| Kills only, 26 s: acknowledged | 98% | 95% |
| All kinds of node, client and clock faults, 35 s: acknowledged | 43% | 69% |

The second pair is no fair comparison: the timing differs, and only the first of its runs drew a kill of all replicas with a wiped disk.
It does not exclude a regression. The next option to try is a catch-up that lasts while the backlog shrinks, instead of 3 s.
