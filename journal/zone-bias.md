# A whole zone's biased time source

**Problem.** The fit took the mean offset of each group of equally distant gateways for a skew of their path. If the group's clocks shared a biased source,
nothing corrected that. With two of three zones off by about 30 µs, the gain was 0.18, and some firms never won a race.

| Evidence | Result |
|---|---|
| The spread of offsets and round trips | Not built. Both are the same under a bias and under a skew |
| Any gateway with a tight report | Not built. One firm could move its whole zone |
| A reference that the operator designates | Chosen. The bias is the firms' mean offset less the reference's, shrunk by its noise |
| The rank correlation of offsets and reported bounds | Chosen for a group without a reference. It counts from 3.3 standard errors, with one vote for each firm |

A reference applies to its path group, not to a zone of the registry, because only an equal round trip suggests an equal path.

`bilbrook sweep --case 'zone*' --seed 2001 --markets 6`, in virtual time, with the baseline estimator of 0.3.0. No constant was tuned on a run.

| Case | Gain without a reference | With one in each zone |
|---|---|---|
| Bias, no reports | 0.24 | 0.97 |
| Bias, reports that grow with the error | 0.72 | 0.97 |
| Bias and skew | 0.67 | 0.94 |
| Skew alone | 0.91 | 0.90 |

The reports miss the biased zone of ten firms in these cases. With 90 firms in each biased zone, one run reached 0.96 without a reference.
In 40 random kinds of market without a bias, accuracy fell by at most 0.2 points.

**Caveats.** The simulated reports grow with each clock's error. A real daemon that does not know its source's bias gives no such evidence, and the
first row then applies. The gains have not been measured on real processes.
