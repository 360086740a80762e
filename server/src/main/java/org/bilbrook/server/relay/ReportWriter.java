package org.bilbrook.server.relay;

import java.util.List;
import org.bilbrook.protocol.feed.FeedCodec;
import org.bilbrook.protocol.sbe.feed.RelayReportEncoder;
import org.bilbrook.server.node.release.TreeNode;
import org.bilbrook.server.node.release.TreeTiming;
import org.bilbrook.transport.EventLoop;

/** Encodes a relay's periodic report to the replicas. */
final class ReportWriter {
  /** Each report carries the next firms in turn. */
  private static final int MAX_FIRM_COUNT = 64;

  private static final long MAX_IDLE_GAP_NS = 2 * EventLoop.getMaxIdleTimeoutNs();

  private static final long WAIT_TIME_CONSTANT_NS = 1_000_000_000;

  private final TreeNode node;
  private final ArrivalMeasurements arrivals;
  private final List<RelayWorker> workers;
  private final FeedCodec codec = new FeedCodec();
  private int firmIndex;
  private long cycleTimeNs;
  private double processorWaitShare;

  ReportWriter(TreeNode node, ArrivalMeasurements arrivals, List<RelayWorker> workers) {
    this.node = node;
    this.arrivals = arrivals;
    this.workers = workers;
    cycleTimeNs = node.getMonotonicTimeNs();
  }

  /**
   * Records a duty cycle of the tree thread, which has little work. Unlike the kernel's run-queue
   * time, the gaps between its cycles include steal time and a cgroup's throttling.
   */
  void recordCycle(long nowNs) {
    long gapNs = nowNs - cycleTimeNs;
    cycleTimeNs = nowNs;
    double waitNs = gapNs > MAX_IDLE_GAP_NS ? gapNs : 0;
    processorWaitShare += (waitNs - processorWaitShare * gapNs) / (WAIT_TIME_CONSTANT_NS + gapNs);
  }

  RelayReportEncoder writeReport(
      long epoch, long observedCommitIndex, long arrivalLagNs, String slowParent) {
    List<WorkerStatus> statuses = workers.stream().map(RelayWorker::getStatus).toList();
    RelayReportEncoder report =
        codec
            .startMessage(new RelayReportEncoder())
            .timeNs(node.getMonotonicTimeNs())
            .epoch(epoch)
            .observedCommitIndex(observedCommitIndex)
            .processorWaitShare((float) processorWaitShare)
            .arrivalLagNs(arrivalLagNs)
            .sendLagNs(computeSendLagNs(statuses))
            .participantCount(statuses.stream().mapToInt(WorkerStatus::participantCount).sum())
            .localParticipantCount(
                statuses.stream().mapToInt(WorkerStatus::localParticipantCount).sum())
            .participantCapacity(
                statuses.stream().mapToInt(WorkerStatus::participantCapacity).sum());
    TreeTiming timing =
        statuses.stream()
            .map(WorkerStatus::timing)
            .reduce(TreeTiming.EMPTY, TreeTiming::combineWith);
    timing.encode(report);
    long heldKeyCostNs = node.settings().trustedHold() ? timing.keyCostNs() : 0;
    report
        .keyDelayNs(arrivals.computeKeyDelayNs() + heldKeyCostNs)
        .dataDelayNs(arrivals.computeDataDelayNs());
    writeFirms(report, statuses);
    return report.relay(node.config().name()).slowParent(slowParent);
  }

  /** A backlog that all of several firms have is due to this relay's link, and not to them. */
  private static long computeSendLagNs(List<WorkerStatus> statuses) {
    List<ParticipantStatus> readers =
        statuses.stream()
            .flatMap(status -> status.participants().stream())
            .filter(participant -> participant.backlogNs() != ParticipantSession.UNKNOWN_BACKLOG)
            .toList();
    boolean hasSeveralFirms =
        readers.stream().anyMatch(reader -> reader.firmId() != readers.getFirst().firmId());
    long backlogNs =
        hasSeveralFirms
            ? readers.stream().mapToLong(ParticipantStatus::backlogNs).min().orElse(0)
            : 0;
    return Math.max(
        backlogNs, statuses.stream().mapToLong(WorkerStatus::sendLagNs).max().orElse(0));
  }

  private void writeFirms(RelayReportEncoder report, List<WorkerStatus> statuses) {
    List<ParticipantStatus> measured =
        statuses.stream()
            .flatMap(status -> status.participants().stream())
            .filter(participant -> participant.pathDelayNs() != PathCompensation.UNKNOWN_DELAY)
            .toList();
    int firmCount = Math.min(MAX_FIRM_COUNT, measured.size());
    RelayReportEncoder.FirmsEncoder firms = report.firmsCount(firmCount);
    for (int count = 0; count < firmCount; count++) {
      firmIndex = (firmIndex + 1) % measured.size();
      ParticipantStatus participant = measured.get(firmIndex);
      firms
          .next()
          .firmId(participant.firmId())
          .delayNs(participant.pathDelayNs())
          .zone(participant.zone());
    }
  }
}
