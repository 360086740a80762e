# A replica that was restarted daily never scrubbed

Found by an independent model tester of the host, by reading, and reproduced in simulation. The first scrub came a day
after the start, and a restart also discarded the progress of a long one.

**Fix.** The file `scrub` holds the progress, and its modification time is that of the last scrub. A minute after a
start, the replica resumes an unfinished scrub, or schedules the next for a day after the last. A wrong wall clock can
only move one scrub within that day. Scrubbing at every start was rejected: it loads a disk that is catching up.

**Cost.** One small write a minute during a scrub.

**Tests.** `ScrubTest.replicaThatRestartsDailyScrubs` and `scrubContinuesAfterRestart`.
