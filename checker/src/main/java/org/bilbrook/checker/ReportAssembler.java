package org.bilbrook.checker;

import java.util.ArrayList;
import java.util.List;
import org.bilbrook.checker.report.Report;

/** Turns the finished audits into a {@link Report}. */
record ReportAssembler(
    RunDescription run,
    ViolationLog violations,
    GatewayAudit gateways,
    DeliveryAudit deliveries,
    FeedAudit feed,
    ProbabilityCheck probabilities,
    ClockStatistics clocks,
    LatencyStatistics latency) {

  Report assembleReport(long checkedReleaseCount, List<String> failures, HostCapacity capacity) {
    long maxOnTimeSpreadNs = deliveries.getSpreads().getMaxOnTimeSpreadNs();
    SpreadStatistics spreads = deliveries.getStatistics();
    double durationS = new RunPeriods(run).toSeconds(run.measurementEndNs());
    Report.Orders orders = gateways.summarizeMeasuredOrders();
    List<Report.Detection> detections = listDetections();
    List<Double> leadsUs = spreads.leads.getMedianLeadsUs();
    return new Report(
        run.scenarioName(),
        gateways.getServedShares().getOfferedShare(),
        Math.round(orders.acknowledged() / durationS),
        orders,
        violations.getCounts(),
        violations.getUnjudgedReasons(),
        failures,
        gateways.getServedShares().getVoidReason(),
        feed.getTrueTime().getReportedBoundInversionCount(),
        gateways.getRefusalShare(RunDescription.Gateway::healthy),
        gateways.getMaxHealthyRefusalShare(),
        new Report.Latency(
            latency.toLastParticipant.summarizeDurations(),
            latency.toLastParticipant.getWorstSecondP99Us()),
        latency.toCoreParticipant.summarizeDurations(),
        latency.toAcknowledgement.summarizeDurations(),
        spreads.spread.summarizeDurations(),
        spreads.coreSpread.summarizeDurations(),
        maxOnTimeSpreadNs < 0 ? null : maxOnTimeSpreadNs / 1e3,
        Ratios.findMax(leadsUs),
        spreads.getLateShare(),
        summarizeFairness(),
        Ratios.findMax(detections.stream().map(Report.Detection::detectionMs).toList()),
        countFalseFlags(run.measurementStartNs(), RunDescription.NEVER),
        Ratios.toMillis(gateways.getOutages().getMaxOutageNs()),
        Ratios.toMillis(gateways.getOutages().getMaxFullRestartNs()),
        Ratios.toMillis(deliveries.getMaxCatchUpNs()),
        feed.getTrueTime().getExemptPairCount(),
        gateways.getMaxFlaggedRefusalShare(),
        run.timeUncertaintyNs() / 1e3,
        summarizeThreadedClients(),
        new Report.Details(
            durationS,
            run.gateways().size(),
            run.participants().size(),
            feed.getStages().getBatchCount(),
            feed.getModelCount(),
            checkedReleaseCount,
            deliveries.getReleaseTimes().getProbeKeyCount(),
            probabilities.getUncheckedOrderCount(),
            deliveries.countParticipantsBehind(feed.getNextSequence()),
            gateways.summarizeWarmUpOrders(),
            countFalseFlags(Long.MIN_VALUE, run.measurementStartNs()),
            violations.getExamples(),
            feed.getStages().summarizeStages(),
            feed.getStages().listSlowestBatches(),
            listFaults(),
            detections,
            listSeconds(capacity.listStallShares()),
            feed.getRaces().getWinRatios(),
            feed.getCalibration().getBins(),
            leadsUs,
            spreads.listParticipants(),
            gateways.listHealthyGateways(),
            clocks.getMeanErrors(),
            clocks.getTraces(gateways)));
  }

  private Report.ThreadedClients summarizeThreadedClients() {
    return new Report.ThreadedClients(
        run.gateways().stream().filter(RunDescription.Gateway::threaded).count(),
        run.participants().stream().filter(RunDescription.Participant::threaded).count(),
        gateways.getRefusalShare(gateway -> gateway.healthy() && gateway.threaded()),
        latency.threadedToLastParticipant.summarizeDurations(),
        latency.threadedToAcknowledgement.summarizeDurations(),
        deliveries.getStatistics().threadedSpread.summarizeDurations(),
        deliveries.getStatistics().getThreadedLateShare());
  }

  private Report.Fairness summarizeFairness() {
    RaceStatistics races = feed.getRaces();
    List<RunDescription.Gateway> all = run.gateways();
    List<Double> healthyRatios = races.getWinRatios(id -> all.get(id).healthy());
    List<Double> degradedRatios = races.getWinRatios(id -> all.get(id).namedByClockEvent());
    List<Double> honestDegradedRatios =
        races.getWinRatios(
            id ->
                all.get(id).namedByClockEvent()
                    && all.get(id).backdatingStartNs() == RunDescription.NEVER);
    return new Report.Fairness(
        races.getAccuracy(),
        races.getRawAccuracy(),
        races.getReferenceAccuracy(),
        races.getGain(),
        Ratios.findMin(healthyRatios),
        Ratios.findMax(healthyRatios),
        Ratios.findMin(honestDegradedRatios),
        Ratios.findMax(degradedRatios),
        feed.getCalibration().getError(),
        feed.getMaxThreshold(),
        clocks.getBoundRatio(50),
        clocks.getBoundRatio(99),
        races.getPairCount(),
        races.findUnjudgedReason());
  }

  /** An undetected degradation counts with its whole length. */
  private List<Report.Detection> listDetections() {
    var periods = new RunPeriods(run);
    List<Report.Detection> detections = new ArrayList<>();
    for (int gatewayId = 0; gatewayId < run.gateways().size(); gatewayId++) {
      for (RunDescription.Degradation degradation : run.gateways().get(gatewayId).degradations()) {
        long startNs = degradation.startNs();
        if (degradation.declared() || startNs >= run.measurementEndNs()) {
          continue;
        }
        long flagTimeNs =
            Math.min(
                gateways.getFlags(gatewayId).getFirstFlagTimeNs(startNs),
                feed.getPublishedFlags(gatewayId).getFirstFlagTimeNs(startNs));
        long endNs = Math.min(degradation.endNs(), run.measurementEndNs());
        detections.add(
            new Report.Detection(
                gatewayId,
                periods.toSeconds(startNs),
                (Math.min(flagTimeNs, endNs) - startNs) / 1e6,
                flagTimeNs <= endNs));
      }
    }
    return detections;
  }

  /** A flag normally appears both in a notice and in a model, and counts once. */
  private long countFalseFlags(long fromNs, long toNs) {
    long count = 0;
    for (int gatewayId = 0; gatewayId < run.gateways().size(); gatewayId++) {
      if (!run.gateways().get(gatewayId).namedByClockEvent()) {
        count +=
            Math.max(
                gateways.getFlags(gatewayId).countFlags(fromNs, toNs),
                feed.getPublishedFlags(gatewayId).countFlags(fromNs, toNs));
      }
    }
    return count;
  }

  private List<Report.Fault> listFaults() {
    var periods = new RunPeriods(run);
    List<Report.Fault> faults = new ArrayList<>();
    for (RunDescription.Fault fault : run.faults()) {
      faults.add(
          new Report.Fault(
              fault.description(),
              periods.toSeconds(fault.startNs()),
              periods.toSeconds(Math.min(fault.endNs(), run.measurementEndNs())),
              Ratios.toMillis(gateways.getOutages().getMaxOutageNs(faults.size())),
              gateways.getRefusalsAfterFault(faults.size())));
    }
    return faults;
  }

  private List<Report.Second> listSeconds(List<Double> stallShares) {
    List<Report.Percentiles> latencies = latency.toLastParticipant.summarizeSeconds();
    List<Report.Percentiles> spreads = deliveries.getStatistics().spread.summarizeSeconds();
    List<Report.Second> seconds = new ArrayList<>();
    for (int i = 0; i < latencies.size(); i++) {
      seconds.add(
          new Report.Second(
              i,
              gateways.getAcknowledgedCount(i),
              gateways.getRefusedCount(i),
              deliveries.getStatistics().getLateCount(i),
              latencies.get(i),
              spreads.get(i),
              stallShares.get(i)));
    }
    return seconds;
  }
}
