# A restarted ingress was evicted without a session

**Fixed.** After two restarts of an ingress in one run, the leader logged `Evicting ingress worker 0 with 0 sessions: it has lagged for 1799557183... ms`, and counted an eviction. Found in a trace of a killed ingress.

**Cause.** A worker without sessions of its own is charged the lag by which it falls further behind. A new incarnation's closed time starts at 0, which counted as a lag of 57 years.

**Fix.** A closed time that goes back is no lag. **Test:** `SourceTest`. A restart in the simulation did not show it, presumably because the first fragment arrives within one tick.
