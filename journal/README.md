# Journal

Each file records one design decision: the problem, the options with their measurements, and the choice. An entry describes the code
at the time of its decision, and [the manual](../docs/README.md) describes the product today.

[`bugs/`](bugs) has one file for each bug, with its cause, the attempts and the tests.

## Clocks and ordering

- [Estimating a gateway's clock offset](offset-estimation.md)
- [What a clock probe measures](clock-evidence.md)
- [One filter for each gateway's clock](clock-filter.md)
- [Bounds on a firm's clock](client-clock-bounds.md)
- [Declared bounds](declared-bounds.md)
- [Telling path asymmetry from clock error](path-asymmetry.md)
- [A whole zone's biased time source](zone-bias.md)
- [Good clocks under congestion](congestion.md)
- [Which calibration error is avoidable](calibration.md)
- [Detecting backdating](backdating.md)
- [The race penalty](race-penalty.md)
- [Flags and penalties in a backlog](flags-in-backlogs.md)
- [From probabilities to a total order](minimax-solver.md)
- [The cost of ordering a batch](neighbour-pass.md)
- [Market time](market-time.md)
- [Following the offset between market time and the firms](market-offset.md)
- [Keeping a gateway's sequence](handed-times.md)
- [Bursts of a noisy clock](bursts.md)
- [Dense traffic of a noisy clock](dense-traffic.md)

## Order entry

- [A client's orders form one stream](order-streams.md)
- [Moving gateways between ingresses](gateway-handover.md)
- [A session end is one lease](session-lease.md)
- [Outcomes from the log](stored-outcomes.md)
- [A sequence limit replaces the confirmation timeout](confirmation-limit.md)
- [How often gateways send frames](frame-interval.md)
- [Frames as datagrams](datagram-frames.md)
- [What a frame costs, and what shortens the window](frame-cost.md)
- [When a slot closes](window-closing.md)
- [Where orders are sorted and where the model is applied](merge-at-leader.md)
- [Making the leader's merge keep up](merge-layout.md)
- [The leader's cost from a fragment to a finished batch](leader-merge-cost.md)
- [The leader's cost from a finished batch on](leader-commit-cost.md)
- [Bursts from `submit` and the Python client](client-bursts.md)
- [Halting, and what a restore does to order entry](halt.md)

## The log

- [The consensus engine: SOFAJRaft against our own Raft](consensus-engine.md)
- [Electing fast without electing needlessly](election-timing.md)
- [The recovery gate](recovery-gate.md)
- [Suspending a silent replica](suspension.md)
- [The model of joint consensus](membership-model.md)
- [Joint consensus in the code](joint-consensus.md)
- [Rolling upgrades](rolling-upgrades.md)
- [Keeping uncommitted and undurable data out](log-durability.md)
- [Epochs and the cluster's identity in the log](log-epochs.md)
- [A running hash and an epoch in every batch](history-hash.md)
- [Lineages, witnesses and commit receipts](rollback-witnesses.md)
- [Telling a cluster from a copy of it](cluster-sites.md)
- [Replication over several flows](replication-flows.md)
- [How segments are written](segment-writes.md)
- [Every segment repeats its model and the firm registry](segment-context.md)
- [Retention and export](retention.md)
- [Retention as a logged decision](logged-retention.md)
- [Recovering without hurting trading](recovery-load.md)
- [Verifying and explaining a long history](audit.md)

## Release and the feed

- [What leaves at the release time](release-mechanism.md)
- [Release time, send order and batch interval](release-schedule.md)
- [Measuring a participant's path](path-compensation.md)
- [Path compensation from the zone's median](zone-compensation.md)
- [The shape of the relay tree](relay-tree.md)
- [Stripes, and what happens when two parents are slow](stripes.md)
- [Edges that forward the stripes](edge-forwarding.md)
- [Authenticating live ciphertext](ciphertext-digest.md)
- [Session tags](session-tags.md)
- [The spool, and catching up as the live stream](spool.md)
- [Catching up on a forwarding edge](catch-up.md)
- [The cost of an edge with its participants](edge-cost.md)
- [Readers that fall behind](slow-readers.md)
- [Which replaying reader goes first](replay-order.md)
- [The cost of one delivery, and the tail of a large audience](fanout-cost.md)

## Failures and overload

- [The topology in the log](logged-topology.md)
- [One resolver for members and addresses](address-resolver.md)
- [One placement function](placement-function.md)
- [One endpoint selector](endpoint-selector.md)
- [Detecting a slow node](peer-health.md)
- [Replacing a slow leader](leader-health.md)
- [Keeping one party from blocking or misleading a node](node-isolation.md)
- [Why failovers refused orders](failover-refusals.md)
- [What widened the spread in `fanout.toml`](failover-stalls.md)
- [Rolling restart under load](rolling-restart.md)
- [Refusing under overload, but not during a failover](overload.md)
- [Keeping the queue short while load is shed](overload-control.md)
- [Telling lost capacity from a stall](overload-capacity.md)
- [Failure reactions that sustain an overload](overload-feedback.md)
- [The order path between hosts](order-path-between-hosts.md)
- [The full job](full-job.md)
- [Figures of 0.2.0 and 0.3.0](figures-0.3.0.md)
- [Where the full job's time goes](time-budget.md)
- [Which timeouts can go](timeout-removal.md)

## Firms

- [How firms reach every node](firm-registry.md)
- [Bounding the state that a firm can grow](firm-state-limits.md)
- [What a misbehaving firm costs the others](misbehaving-firms.md)
- [Limiting the processor time of one address's handshakes](handshake-flood.md)
- [One protocol break](protocol-break.md)
- [Packed records](packed-records.md)
- [Engine supervision](engine-supervision.md)
- [Market events](market-events.md)
- [Private results, topics and snapshots](private-results.md)
- [Signed checkpoints](signed-checkpoints.md)
- [The start of `tail --from-snapshot`](snapshot-start.md)

## Runtime

- [Transport: cost per message, and what idle threads do](transport.md)
- [Giving polling threads their own CPUs](cpu-pinning.md)
- [JVM options of a node](jvm-options.md)
- [Taking load in a cold JVM](warm-up.md)
- [Running a cluster on one machine without leftovers](local-cluster.md)
- [A whole cluster on two cores](small-hosts.md)
- [A full restart on two cores](small-host-restart.md)

## Tests

- [Simulating the whole system](system-simulation.md)
- [Simulating CPU shortage and several lasting faults](overload-simulation.md)
- [Some simulation seeds report a late mark before the first fault](simulation-first-late-mark.md)
- [Checking every order without disturbing the run](checker.md)
- [Separate work for each participant, and a check after the load](deferred-check.md)
- [What excuses a miss in the benchmark](stall-evidence.md)
- [The black-box acceptance check](acceptance-check.md)
- [Checking the commands and runbooks as an operator](operator-checks.md)
- [The record check of 0.4.0](record-check-0.4.0.md)
- [Upgrading real clusters to 0.4.0](upgrade-check.md)
- [Injecting faults without distorting the run](fault-injection.md)
- [Injecting path delays and network faults](delay-injection.md)
- [Review of loosened tests and checks](loosened-checks.md)
- [Parallel tests](parallel-tests.md)

## Benchmarks

- [The baseline](baseline.md)
- [Tuning the peer](peer.md)
- [The load generator's threads](load-threads.md)
- [Load from several machines](distributed-load.md)
- [The first runs on many machines](many-machines.md)
- [Rates and shapes beyond the peak](headroom.md)
- [The peak rate on one machine regressed](peak-regression.md)
- [Where the latency tail comes from](latency-tail.md)
- [What the fixes of 0.3.0 cost at the peak rate](cost-of-fixes.md)
- [What the fixes of 0.5.0 cost at the peak rate](cost-of-fixes-0.5.0.md)
- [What the work on speed and overload changed at the peak rate](cost-of-speed-work.md)
- [What the fixes at the limits cost at the peak rate](cost-of-fixes-at-the-limits.md)
- [What release 0.5.0 costs against 0.4.0 and the baseline](cost-of-release-0.5.0.md)
- [The figures of 0.4.0](figures-0.4.0.md)
- [The figures of 0.1.0](figures-0.1.0.md)
- [The commands' times in 0.1.0 and 0.2.0](command-figures-0.2.0.md)
