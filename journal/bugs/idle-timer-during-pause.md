# The leader closed a healthy ingress's connection that it had itself paused

## How it showed

Found by a model's review of the design, and then reproduced in virtual time. When nothing committed for 10 s under a backlog, the leader closed the
connections that it had stopped reading, with "the source sent nothing within the idle timeout". Their workers had to resume and resend.

## Cause

A connection had two timers of silence. One stopped while backpressure disabled reading, and the one that closes the connection did not.

## Fix

The second timer is removed, and the first decides both.

## Test

`SequencerTest.keepsConnectionWhileReadingIsPausedBeyondIdleTimeout`.
