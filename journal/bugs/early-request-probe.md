# The planted early release was detected only by chance

Found when `PlantedBugTest.reportsLateOrderUnderWideBoundAndReplayBeforeRelease` failed on unchanged code.

**Symptom.** The benchmark reported no `early_release` for a relay that replays held batches.

**Cause.** We logged every key that `EarlyRequestProbe` received in four runs. Of about 29 requests in each, 0 to 3 were
answered, and in one run the probe saw no early key. The test holds keys for 50 ms, and the relay served no backlog during
a hold (bug-replay-starves-under-compensation.md). The probe closed each request after at most 100 ms, and after a slow start
it stopped at its first key.

**Fix.** Besides the relay's fix, the probe keeps a request open until it has reached a batch that was unreleased when the
request was sent, for at most 1 s. Every second request is a replay, and the probe continues past the warm-up until ten of
those have been answered. The test is unchanged.

**Cost.** After a slow start, about 20 logons fall into the measured period.
