# Review of loosened tests and checks

An independent model reviewer, which wrote none of the code, examined each test and checker rule that was loosened or
deleted up to 0.2.0, and each assertion that changed since. "Fails" and "passes" mean that the old form was run against
the code of `1b1eaf5c`. The other verdicts come from the history.

## These hid a defect

| Change | Finding | Now |
|---|---|---|
| `compensatesPathUpToCap` got zones (`c125b7eb`) | Fails: a firm beyond the median gets 700 µs of compensation, not 1,000 | `SustainedReleaseTest.compensatesFirmBeyondMedianDelay` covers [that bug](bugs/distant-firms-are-later.md) |
| `sweep` exempted hidden skews (`27f2f9fb`) | Fails in 6 of 11 such kinds of market | The exemption is gone, and [the bug](bugs/hidden-skew.md) is open |
| `overloadedWorkerFlagsNobody` lost its limit, and was deleted (`69888c3b`, `59d4ab6e`) | Its first form passes, with errors under 2 µs. Its last form, which delays every frame, flags a good clock at one of five settings | Both are in `MarketFitTest`; see [the bug](bugs/good-clocks-are-flagged.md) |
| `statusListsEveryGatewayAndNamesOutlier` moved to 1,870 orders a second (`bab8c62f`) | Fails: an honest gateway is an outlier | Restored, and [fixed](bugs/periodic-orders-are-outliers.md) |
| `late_accepted`, `declared_bound` and `early_release` were widened (`cb48806b`) | An allowance is sound only for the delayed gateway. The lead of market time was excused, although it is [a bug](bugs/market-time-starts-off.md) | The allowance is that of the gateway and the time, and the lead that of the second. A lead is no violation, since offset host clocks cause one |

## These lost cover

| Change | Finding | Now |
|---|---|---|
| The second checker was merged into the first (`f98828c0`) | Every kind of violation survived. The spread between deliveries that are marked on time did not | `on_time_spread`, and its figure |
| `clock_flag` accepted a quarter of the peak penalty (`1fcefb0f`, `ed6632ff`) | A stuck penalty passed. Zero would be wrong too, since healthy jitter has a small penalty | A limit of 8 µs, and a relapse counts |
| `halt` was excused by any gap in the feed (`67df0c75`) | A wrong halt stops the feed, and so excused itself | Only a fault that can silence every relay excuses a halt |
| Eight test classes went with the old delivery (`c125b7eb`) | Seven tested removed code. A forged ciphertext no longer reached any client in a test; the client does reject it | `ForgedCiphertextTest`, which fails without the digest check |
| Two cases of `FramePacerTest` were deleted (`f6156255`) | Gateways stay on demand in both. An idle market's interval under congestion is 3.7 ms by the new design, not over 8 | Restored, with an interval that must rise |
| `MalformedDatagramTest` went from 50 to 25 rounds (`22e32ba6`) | Fails, because a session without frames rightly ends after 5 s | 50 rounds over two sessions |
| `DatagramTest` starts its faults after 400 ms, not 200 (`9ed0915a`) | Two cases fail, because the first path test has not ended. No order is refused or delayed | `FirstPathTestFaultTest` |

## These hid nothing

| Change | Finding |
|---|---|
| `followsOffsetWhenMostFirmsHaveWideIntervals` allowed 150 µs (`53c4fe2f`) | Errors reach 99 µs behind uplinks of 1 ms, of which 87 are common to all gateways, and 26 otherwise. The limits are now 110 and 40, and 40 between gateways |
| `OrderEntryClusterTest` retries on `BACKPRESSURE` (`0b9a82e8`) | That is the documented contract. Another case asserts the exact burst limit |
| The idle stall of `WindowTest` has 3,100 frames a second, not 20,000 (`f6156255`) | The old settings pass on refusals and latency, but put no gateway on demand, which is the test's subject |
| `CatchUpTest` dropped "no log reads" (`b2848392`) | Fails with 259 reads, since a gap is now read from siblings and followers together. Two cases require a sibling to suffice, and fewer reads than batches |
| `OrderPathAllocationTest` left real sockets (`9790bec7`) | Sockets work for each message, and the test measures the cost of each order. It also lost its second attempt |
| `OperationsTest` polls for refusals (`984b288b`) | The state lasts until `resume`, and an accepted publisher still fails the test |
| `LogOperationsTest` kills two replicas at once (`d4f8535d`) | Otherwise the first is suspended, and the test does not reach a forced recovery |
| Three tests of clocks, and the planted bugs' faults (`b2315966`, `638fb762`, `039b1d6a`) | All were restored before 0.2.0 |
| Acceptance seeds draw other faults (`2ece2445`) | Those runs depend on real time, so a seed never was a regression test |
| `TimeSynchronizerTest` went from ±50 to ±200 µs (`53c4fe2f`) | That is the assertion of 0.1.0 |
| The spool of `CatchUpTest` grew to 24 MiB (`f7064dcb`) | So did its backlog, and a spool keeps one chunk spare |
| `EarlyKnowledgeTest` waits 5 ms (`1bb4888d`) | It had matched the previous batch's public number |
| Scenarios, skips and reruns | No scenario was loosened, no test is disabled or rerun, and skips need a missing tool or system feature |

## Changes since 0.2.0

| Change | Finding |
|---|---|
| `OutcomeStoreTest` no longer requires a revocation or an oversized snapshot to free memory | Right: both dropped outcomes, and a revoked firm can be reinstated |
| Its loop obeys the quota itself | Only one firm's quota was tested through the leader. `SharedOutcomeQuotaTest` now tests the shared total |
| The model's planted bugs `SUSPEND_NEEDED_REPLICA` and `SUSPENDED_STANDS` break only liveness | They broke safety in 0.2.0. Without the liveness assertion, neither broke safety with up to four entries and two changes (6.9 and 6.3 million states). A suspended replica now reports only its committed entries |
| The simulation's `spread_target` became 2.2 ms with the corrected late mark | Only seeds with a step of 400 µs need it. All others are back at 2 ms |
| `ResentOrderTest` expects `OVERLOADED`, not `WINDOW_CLOSED` | As strict: it requires one reason, and these orders were punctual |
| The simulation's market time leaves out a host whose monotonic clock was stepped | No random fault steps that clock, so no existing case changed |

Nine fixes were reverted, since their tests had never been seen failing: the three of `54110fe9`, `f9bd73ab`, `42374a22`,
`76f3cb5d`, `9f7aac38` and the two of `dcdffb2a`. A test failed for each. Those of `log replace` and of lost stamps covered only
a part of the fix, so `OperatorProcedureTest` and `HistorySearchTest` have a case each.

## Second review

Another independent model reviewer examined `587cb828`, `482801a5`, and every line that was removed from a Java or Python test or from the
checker between `e81c9a70` and `881b8f0b`. "Fails" and "passes" mean that the old form was run against `881b8f0b`; "read" means that it was not.

### Changes that hid a defect

| Change | Finding | Now |
|---|---|---|
| `ResentOrderTest` has 1 s more load (`f604c398`) | Fails, and passes without that commit's wait for a disconnected worker. The wait refuses 6,302 punctual orders instead of 4,704. That is a [recorded cost](bugs/refusals-after-long-outage.md), but the added load supplied other orders that met the assertion | The old form is `acceptsRecentResentOrdersOfWorkerThatCrashedInOutage`, which passes since the gateway resends during the wait |
| `ControlServiceTest` starts a second replica (`5b3bd942`) | Fails. Requiring a majority for a new epoch is right. But in the old setting the node keeps a revoked token, and `firm revoke` counts it as confirmed | An expected failure shows [the bug](bugs/previous-epoch-confirms-revocation.md) |

### Changes that lost strictness

The old forms of all cluster tests in this table and the next passed in three runs of three, on four CPUs.

| Change | Finding | Now |
|---|---|---|
| `OperationsTest` and `OrderEntryClusterTest` poll `status` (`587cb828`) | Passes. An election justifies the polling, but no test required a single call to be right | `ClusterStatusTest` requires it for given replies, and fails with two planted bugs. The age of a node's reply is not tested |
| `LogOperationsTest` repeats `log recover` (`482801a5`) | Passes. The command prints a plan during an election, which is right. But no other test asserted its refusal beside a leader, or the replicas' own refusal | `OperatorProcedureTest.recoveryIsRefusedWhileReplicaLeads` and `RecoveryTest.everyReplicaRefusesForcedRecoveryWhileOneLeads`; each fails without its check |

### Changes that hid nothing

| Change | Finding |
|---|---|
| `FeedClusterTest` resubmits refused orders (`587cb828`) | Passes. Its assertions on the feed are unchanged. `SessionRecoveryTest.refusesNothingAcrossLeaderFailover` forbids a refusal in virtual time |
| The burst test accepts a first refusal (`587cb828`) | Passes. That outcome only blocks the listener, and the count is still exact. Three other cases require a first order's acknowledgement |
| `JournalingFirmTest` awaits readiness (`587cb828`) | Passes. It keeps its kills and assertions, and has at least as many orders |
| Two cluster tests had a slack of 1 s (`587cb828`) | Read. `38b94785` restored 200 ms |
| Python's test of a live batch skips batches without records (`587cb828`) | Read. It still requires an order's on-time delivery |
| `DeliveryRecordTest` expects 50 events, not 100 | Fails. Each write now has a checksum, so a segment has 1,008 bytes, and only three fit into 4,000. The count is still exact, and the setting is an upper limit |
| The guarantees say that an order can be "raised to the horizon" (`4811bf31`) | The condition covers only orders that arrived in their window, as `failures.md` already said. The new `ClosedWindowPropertyTest` submits an order that is stamped before a committed one, around seven kinds of fault. All of 1,400 runs refused it. It runs 175, and fails if a handover may raise every resent order |
| `WrongLastBatchTest` expects no batch, not nine | Fails. It is a [recorded cost](bugs/wrong-last-batch.md) of a fix. `WrongLogSuffixTest` requires the replay from a correct replica |
| `ProvisionalSuspensionTest` lost two cases with five replicas | One lost replica passes, and is still tested. Two fail, which is a [known issue](bugs/declare-lost-beside-suspension.md): that rule lost orders |
| `RandomDeclarationRun` accepts one kind of refusal | Passes with the seeds of `ProvisionalSuspensionTest`. The exemption is limited to [a state in which recovery is unsafe](bugs/declaration-run-expects-unsafe-recovery.md) |
| `UnconfirmedOutcomeTest` waits 50 rounds, not 10 | Fails with 64,626 of 162,000 outcomes, since resending is now paced. It still requires every outcome |
| `ModelSizeTest` logs on all three gateways | Fails, since a gateway is now removed when its summaries end. The expected sets are unchanged |
| Three cases left `OpenLogBugsTest` | Their assertions now pass, and they are ordinary tests elsewhere |
| `punctual_refusal` exempts a delayed `OVERLOADED` during a fault | Read. Such a refusal used to excuse itself, with or without a fault |
| `on_time_spread`, `EvictionTest`, `AdmissionLimitsTest`, another case of `ResentOrderTest`, and Python's confirmation of a basket | Read. All are stricter |
| `RawMonotonicClockTest` was deleted | Read. It moved to the transport module with the same limits |

## Third review

Another independent model reviewer examined `08bca93c`, and every line that was removed from a test, a scenario or the checker after `f09cbeb2`.

| Change | Verdict | Finding |
|---|---|---|
| The simulation ignored the late mark of any delivery that exceeds its socket buffer (`08bca93c`) | Rejected, and replaced | The reason is sound: a client [marks a punctual delivery that it cannot prove](simulation-first-late-mark.md). But in a third of the seeds, the exemption covered every batch of over 835 bytes, however late, and also in the wait for recovery. It now requires a live delivery within `spread_target` of its release time. All 360 runs pass with that. It hid no defect: the 30 seeds with default settings also pass without any exemption |
| `LostSegmentTest` expects readiness only after `log accept-loss` (`8fcf27ad`) | Accepted | The old form was an expected failure that required readiness without an operator, which would hide a loss. The new one also requires that replicas stay not ready before the command, and that the older segment is kept |
| `FeedClusterTest.resultsFeedIsNeitherRecordedNorVerified` was deleted | Accepted | Such a firm can now record. `SignedRecordingTest` requires that, and that it gets no order payload |
| A selector vector reports a server's progress every 60 ms (`270c490c`) | Accepted | Its expected actions are unchanged, and a new vector has the opposite case. `LastingFaultsTest.gatewaysLeaveIngressThatReceivesNoFrames` covers the real rate of reports |
| Eight other cases lost `@ExpectedFailure` | Accepted | Their assertions are unchanged. That of a delayed relay link now runs with five delays, and the random delays start at 1 ms, not 12 |
| New lengths of `ServerStatus`, new fields of results, and the stored log of 0.4.0 | Accepted | They follow the formats, and are as exact as before |

It also judged three arguments for [limits in principle](../docs/concepts/limits.md).

| Case | Verdict |
|---|---|
| A host stalls between a stamp and its frame | Accepted. Both executions send the same frames, and the bound is tested on both sides of `max_window` |
| An ingress crashes in a long outage | Accepted. It leaves no witness of the orders' arrival |
| All of a worker's gateways reconnect at once | Rejected, so it stays a known issue. The budget that covers their silence could cover closed connections too, and would give a firm no further gain |
