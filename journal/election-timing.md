# Electing fast without electing needlessly

## Problem

The outage may be 250 ms after a kill and 400 ms after a pause or partition, yet a cluster on two
oversubscribed cores must not keep changing leader. A plain randomized timeout of 200 to 400 ms
misses the first target, and a shorter one misses the second.

## What is in place

- **A closed connection starts a pre-vote at once.** That is safe because a pre-vote changes
  nothing and is granted only by replicas that have lost the leader too.
- **No random delay before the first attempt.** Both followers lose the leader at the same moment,
  so a tie is broken by log and then by name. A replica yields to another only once per timeout;
  otherwise one that can send but not receive would hold everyone back.
- **A replica's clock skips its own stalls:** it advances at most 20 ms per duty cycle.
- **The timeout is four times the longest recent gap** between the leader's messages, between 200 ms
  and 1 s. Gaps that reached the timeout are left out, so that one fault does not slow the reaction
  to the next.
- **A leader that resigns closes its connections,** and stands last.

## Measured

