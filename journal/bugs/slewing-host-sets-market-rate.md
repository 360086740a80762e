# One slewing host set the rate of market time

Found by an independent model tester of the clocks.

**Symptom.** A cluster that started while the first replica's wall clock slewed at 400 ppm ran 350 ppm fast for minutes, and
flagged every good clock.

**Cause.** Market time started at the starting host's own rate, which the reference corrects by only 2 ppm a second. The
same mistake applied with a replica down: the median is then only known to lie in an interval, and the reference chose its
own host's rate from that interval.

**Fix.** Market time starts at the median rate. With a replica down, the reference keeps the previous median for as long as
the interval permits. There is no cost.

**Limit.** If market time starts with two of three replicas, and one of them slews, nothing shows which one. The rate
nearest to the oscillator's own is used.

**Tests.** `TimeSynchronizerTest.startsAtMedianRateWhileOneHostSlews` (392 ppm before the fix) and
`ignoresSlewingHostOfReferenceWhileAnotherReplicaIsDown` (over 20 ppm after 10 s).
