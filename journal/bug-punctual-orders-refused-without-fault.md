# Orders were refused as late without a fault

Found in the project's own benchmark runs.

**Symptom.** 0.1 to 3.9% of honest clients' orders were refused as late. In one run the leader also excluded a healthy ingress and evicted its 299 gateways.

**Cause.** The logs of that run were not kept, but `faults.toml` on a starved host showed the same. One stall of an ingress's thread, of 270 ms, filled the
window of [the health comparison](peer-health.md). The exclusion lasts 5 s, and the leader evicted the remaining sessions after 500 ms of it, whether or not the
ingress was still slow. In that run it had just evicted the only other ingress.

**Fix.** Only the time in which an excluded ingress lags, and another one accepts logons, counts towards its eviction.

**Still open.** A client that its host stalls for longer than the window [misses that window](client-bursts.md). The service sees only a frame that is late, and must refuse it.

**Test.** `EvictionTest`.
