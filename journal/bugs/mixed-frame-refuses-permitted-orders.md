# A suspended firm's permitted cancels were refused

Found by two independent model testers. After `firm suspend --allow-cancels`, up to two thirds of the cancels in cancel-and-replace pairs were refused as `SUSPENDED`.

**Cause.** A worker decided at most 32 runs of equal decisions in a frame, and refused the rest unread. For other firms that refused punctual orders between late ones as
`WINDOW_CLOSED`. The rate limit was also applied to the frame's count, so refused orders took the tokens of the others.

**Fix.** Every order is decided by itself, and only an accepted one takes a token. The cap on runs had protected the leader, and two existing limits now do that. The load shedder
counts each run's header, so a firm that alternates is the heaviest sender. A run that is refused for its stamps directly after another refused run takes one token, or a firm
could alternate between late and future stamps beyond its rate limit.

**The same mistake at a logon.** A worker charged a returning gateway for every sequence number that it had used elsewhere, refused ones included. The other worker's report of the remaining burst
now replaces that estimate, which remains for a leader that has no report.

**Cost.** A frame of 32 KiB can have 5,400 runs. Short frames could already cause 800,000 runs a second. A frame without a refusal is still one run. A flood of such frames [delays other firms](alternating-flood-delays-others.md).

**Test.** `MixedFrameTest`.
