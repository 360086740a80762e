# Following the offset between market time and the firms

## Problem

Market time never steps back. After a start with replica clocks 8 h ahead, or a step of every wall clock by
-50 ms, every order was refused for minutes to hours. The leader learned an offset only up to 1 s, and only from
five gateways that reported bounds. It counted gateways, so one firm with most of them could also move it.

## Options

| Option | Result |
|---|---|
| Take the replica hosts' wall clocks | Not built: a step of two hosts would refuse every firm with a right clock |
| Take the firms' median | Not built: a lone gateway on TAI would become the market's time |
| **A vote between the offset in force and the firms' median, in which the hosts have one vote and a veto beyond `max_window`** | `MarketFitTest` follows -50 ms, -1.5 s, -8 h and 60 days within 5 s, with 1 to 12 gateways. A step of the hosts alone, or of 26 gateways of one firm among 30, changes nothing for the others |

The offset in force comes from the workers' summaries, so a new leader does not move it. A summary loses its
vote after 1.8 s; the leader used to keep those of gateways that had logged off.

Every market now has a fit, so the 3 s timeout for small markets is gone.

## Failures

- The hosts' vote alone would move the offset at every fit while all firms support both candidates. A candidate
  now also needs most of its supporters to reject the offset in force.
- We removed the 1 s of wider bounds after a worker's first fit, believing that it served only the timeout.
  `MarketOffsetTest` then found disjoint intervals in 2 of 108 seeds, up to 1.9 ms apart, and passed with it restored.
- Eight of twelve firms stepped by 37 s. The vote ignored them, but their workers took the step for a common
  shift, and flagged the other four. A gateway beyond `max_window` now has no vote there either.
- With market time milliseconds ahead of UTC and wide brackets, all firms supported the old offset, and its uncertainty kept
  every report untrusted. A move toward UTC by over an eighth of `max_window` is now made too.

## Wide intervals

One run of `PlantedBugTest`, in which five of eight gateways have a downlink of 100 ms, flagged all eight and refused
every order. Its logs were not kept, and **its cause is not established**: 26 further runs did not repeat it, and ten
starts with market time moved by -2 s to 2 s were all followed. A flag's log line now has the measured offset, and the
test prints the nodes' warnings.

The search found four lasting failures in such a market. `followsOffsetWhenMostFirmsHaveWideIntervals` failed for each.

| State | Result | Now |
|---|---|---|
| No interval has its middle within `max_window` of UTC | No candidate: every gateway refused, as in that run | The anchor itself is the candidate |
| The near firms' middle lies just outside the wide intervals | The wrong offset keeps the majority; the near firms are refused | The candidate is clamped to the intervals' intersection |
| The offset is wrong by 500 µs, which wide intervals support | No move; errors of 500 µs | Only firms with a usable middle decide whether to move |
| Two workers' medians fall in different groups | One gateway is corrected by 1.2 ms | Centres start from one group |

The same test once had no key at its early-request probe. The probe ended with the warm-up, whose start is fixed
before the checker is set up. On a loaded host the load began up to 1.1 s into the 3 s, so a slower start leaves no batch.
The probe now continues until its first key.
