package org.bilbrook.log.history;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.agrona.concurrent.Agent;
import org.bilbrook.log.LogMembership;
import org.bilbrook.log.LogSettings;
import org.bilbrook.log.history.HistoryTask.Progress;
import org.bilbrook.log.storage.LogFiles;
import org.bilbrook.transport.Disk;
import org.bilbrook.transport.Network;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The history thread. It serves segments to peers, applies retention, and runs one task at a time:
 * repair and backfill first, then scrubbing. It blocks on the disk, and paces everything except
 * retention, which must keep up with the log.
 */
public final class HistoryAgent implements Agent {
  private static final Logger LOGGER = LoggerFactory.getLogger(HistoryAgent.class);
  private static final long CHECK_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long FETCH_RETRY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long ERROR_RETRY_DELAY_NS = TimeUnit.SECONDS.toNanos(5);

  private final HistoryContext context;
  private final History history;
  private final Retention retention;
  private final Runnable scrubListener;
  private final List<HistoryLink> links = new ArrayList<>();
  private final Supplier<List<LogMembership.Member>> peers;
  private final Function<LogMembership.Member, HistoryLink> linkFactory;
  private final long chunkIntervalNs;
  private final ScrubSchedule scrubSchedule;
  private final UnverifiedSegments unverifiedSegments;

  private @Nullable HistoryTask task;
  private long nextStepNs;
  private long nextFetchNs;
  private long nextRetentionNs;
  private long nextRecheckNs;
  private volatile boolean isScrubRequested;

  /** The next segment of the current scrub, which runs downwards; -1 between scrubs. */
  private volatile long scrubNumber = -1;

  /**
   * Starts to listen on {@code network}, whose thread must then call {@link #doWork}.
   *
   * @param scrubListener has the files that other threads write checked, at the start of a scrub
   */
  public HistoryAgent(
      Network network,
      LogMembership membership,
      Supplier<List<LogMembership.Member>> peers,
      LogSettings settings,
      Disk disk,
      int segmentLength,
      History history,
      Retention retention,
      Runnable scrubListener) {
    this.scrubListener = scrubListener;
    this.history = history;
    this.retention = retention;
    context = new HistoryContext(disk, history, segmentLength, network.getClock());
    retention.startAging(context);
    chunkIntervalNs =
        TimeUnit.SECONDS.toNanos(context.getChunkLength()) / settings.backfillRateBytes();
    this.peers = peers;
    linkFactory = peer -> new HistoryLink(network, peer, membership.clientSecurity().apply(peer));
    new HistoryServer(disk, history, membership, peers, segmentLength, context.getChunkLength())
        .listen(network);
    nextStepNs = network.getClock().nanoTime();
    nextFetchNs = nextStepNs;
    nextRetentionNs = nextStepNs;
    nextRecheckNs = nextStepNs;
    unverifiedSegments = new UnverifiedSegments(context);
    scrubSchedule = new ScrubSchedule(disk, nextStepNs);
  }

  /** Starts to verify every segment now instead of at the daily time. Thread-safe. */
  public void requestScrub() {
    isScrubRequested = true;
  }

  /** Thread-safe. */
  public boolean isScrubbing() {
    return isScrubRequested || scrubNumber >= 0;
  }

  @Override
  public int doWork() {
    long nowNs = context.clock().nanoTime();
    int workCount = nowNs - nextRetentionNs >= 0 ? applyRetention(nowNs) : 0;
    if (nowNs - nextStepNs < 0) {
      return workCount;
    }
    try {
      return workCount + runTask(nowNs);
    } catch (UncheckedIOException e) {
      // Trading does not depend on the history, so a full disk only delays it.
      LOGGER.error("History maintenance failed and will be retried: {}", e.getMessage());
      onClose();
      nextFetchNs = nowNs + ERROR_RETRY_DELAY_NS;
      nextStepNs = nowNs + CHECK_INTERVAL_NS;
      return 0;
    }
  }

  @Override
  public String roleName() {
    return "history";
  }

  @Override
  public void onClose() {
    HistoryTask closedTask = task;
    task = null;
    if (closedTask != null) {
      closedTask.close();
    }
  }

  private int applyRetention(long nowNs) {
    Progress progress;
    try {
      progress = history.isListed() ? retention.runStep(context) : Progress.WAITING;
    } catch (UncheckedIOException e) {
      LOGGER.error("History maintenance failed and will be retried: {}", e.getMessage());
      progress = Progress.FAILED;
    }
    if (progress == Progress.DONE) {
      return 1;
    }
    nextRetentionNs =
        nowNs + (progress == Progress.FAILED ? ERROR_RETRY_DELAY_NS : CHECK_INTERVAL_NS);
    return 0;
  }

  private int runTask(long nowNs) {
    if (task == null && history.refreshListing()) {
      task = selectTask(nowNs);
    }
    if (task == null) {
      nextStepNs = nowNs + CHECK_INTERVAL_NS;
      return 0;
    }
    Progress progress = task.runStep(nowNs);
    if (progress == Progress.ADVANCED) {
      nextStepNs = Math.max(nextStepNs, nowNs - chunkIntervalNs) + chunkIntervalNs;
    } else if (progress == Progress.FAILED) {
      nextFetchNs = nowNs + FETCH_RETRY_DELAY_NS;
    }
    if (progress == Progress.DONE || progress == Progress.FAILED) {
      onClose();
    }
    if (progress == Progress.FAILED) {
      task = createRecheckTask(nowNs);
    }
    return progress == Progress.WAITING ? 0 : 1;
  }

  private @Nullable HistoryTask selectTask(long nowNs) {
    history.checkNextPresence();
    unverifiedSegments.deleteUnusedFiles();
    long number = history.selectSegmentToFetch();
    if (number < 0 || nowNs - nextFetchNs < 0) {
      return createScrubTask(nowNs);
    }
    OptionalInt lastChecksum = history.findLastChecksum(number);
    updateLinks();
    Collections.rotate(links, 1);
    return lastChecksum.isEmpty()
            || unverifiedSegments.adoptSegment(number, lastChecksum.getAsInt())
        ? null
        : new FetchTask(context, links, number, lastChecksum.getAsInt());
  }

  private void updateLinks() {
    List<LogMembership.Member> missing = new ArrayList<>(peers.get());
    for (HistoryLink link : List.copyOf(links)) {
      if (!missing.removeIf(peer -> peer.name().equals(link.getName()))) {
        link.close(link.getName() + " is not a replica");
        links.remove(link);
      }
    }
    missing.forEach(peer -> links.add(linkFactory.apply(peer)));
  }

  /**
   * Reads a damaged segment again that no peer could supply. The cause may have been a transient
   * read error, and after one on every replica, none would serve its copy.
   */
  private @Nullable HistoryTask createRecheckTask(long nowNs) {
    long number = history.selectSegmentToFetch();
    if (number < history.getFirstCompleteNumber() || nowNs - nextRecheckNs < 0) {
      return null;
    }
    long durationNs = chunkIntervalNs * (context.segmentLength() / context.getChunkLength());
    nextRecheckNs = nowNs + durationNs + ERROR_RETRY_DELAY_NS;
    OptionalInt lastChecksum = history.findLastChecksum(number);
    return lastChecksum.isEmpty()
        ? null
        : new VerifyTask(
            context,
            number,
            lastChecksum.getAsInt(),
            () -> {
              LOGGER.info("{} is readable again, and undamaged", LogFiles.getSegmentName(number));
              history.addSegment(number);
              nextRecheckNs = nowNs;
            });
  }

  private @Nullable HistoryTask createScrubTask(long nowNs) {
    scrubSchedule.recordProgress(nowNs, scrubNumber);
    if (isScrubRequested || (scrubNumber < 0 && scrubSchedule.isScrubDue(nowNs))) {
      long endNumber = history.getEndNumber();
      scrubNumber = scrubSchedule.startScrub(nowNs, endNumber, isScrubRequested);
      isScrubRequested = false;
      scrubListener.run();
      history.rewriteRetentionFile();
      return new TailVerifyTask(context, endNumber);
    }
    long number = scrubNumber - 1;
    if (number < history.getFirstCompleteNumber()) {
      scrubNumber = -1;
      return null;
    }
    OptionalInt lastChecksum = history.findLastChecksum(number);
    if (lastChecksum.isEmpty()) {
      return null; // Its successor is repaired first.
    }
    scrubNumber = number;
    return new VerifyTask(context, number, lastChecksum.getAsInt(), () -> {});
  }
}
