package org.bilbrook.server.sequencer;

import java.lang.reflect.Array;
import java.lang.reflect.Proxy;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import org.agrona.concurrent.CachedNanoClock;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.core.clock.ClockSettings;
import org.bilbrook.core.clock.GatewayClockEstimator;
import org.bilbrook.protocol.EntryView;
import org.bilbrook.protocol.FragmentWriter;
import org.bilbrook.protocol.Limits;
import org.bilbrook.protocol.OrderRecord;
import org.bilbrook.protocol.RefusalReason;
import org.bilbrook.protocol.sbe.sequencer.Flag;
import org.bilbrook.protocol.sbe.sequencer.FragmentDecoder;
import org.bilbrook.protocol.sbe.sequencer.HandoverCause;
import org.bilbrook.protocol.sbe.sequencer.LogonRequestDecoder;
import org.bilbrook.protocol.sbe.sequencer.LogonRequestEncoder;
import org.bilbrook.protocol.sbe.sequencer.MessageHeaderDecoder;
import org.bilbrook.protocol.sbe.sequencer.MessageHeaderEncoder;
import org.bilbrook.server.log.ReplicatedLog;
import org.bilbrook.server.release.ImmediateDistributor;
import org.bilbrook.server.time.HostMarketClock;
import org.bilbrook.transport.Connection;

/**
 * Leads a few terms on synthetic orders, without a log or a network, and discards the result. A
 * follower never runs that code, and would otherwise load and compile it when it takes over under
 * full load. See journal/warm-up.md.
 */
final class LeaderWarmUp {
  private static final int TERM_COUNT = 5;
  private static final int SLOTS_PER_TERM = 300;
  private static final int GATEWAY_COUNT = 64;
  private static final int MAX_RUN_ORDER_COUNT = 12;
  private static final int MAX_PAYLOAD_LENGTH = 64;
  private static final int SLOT_NS = 500_000;

  /** Each term starts with a handover of this many slots, which takes the paths of a backlog. */
  private static final int HANDOVER_SLOT_COUNT = 60;

  private final SplittableRandom random = new SplittableRandom(1);
  private final CachedNanoClock clock = new CachedNanoClock();
  private final ReplicatedState state = new ReplicatedState();
  private final ModelUpdater models = new ModelUpdater(Runnable::run, Long.MAX_VALUE);
  private final SequencerCounters counters = new SequencerCounters();
  private final UnsafeBuffer entry = new UnsafeBuffer(new byte[Limits.MAX_ENTRY_LENGTH]);
  private final UnsafeBuffer message = new UnsafeBuffer(new byte[128 * 1024]);
  private final UnsafeBuffer records = new UnsafeBuffer(new byte[2048]);
  private final FragmentWriter writer = new FragmentWriter();
  private final MessageHeaderDecoder header = new MessageHeaderDecoder();
  private final SourceLink link =
      new SourceLink(createStub(Connection.class, Map.of("send", _ -> true)));
  private final Sequencer.Services services =
      new Sequencer.Services(
          SequencerSettings.DEFAULTS,
          createStub(ReplicatedLog.class, Map.of("append", this::appendEntry)),
          new ImmediateDistributor(),
          new HostMarketClock(clock, 0),
          clock,
          Runnable::run,
          Runnable::run,
          random);
  private final long[] nextSequences = new long[GATEWAY_COUNT];
  private int entryLength;
  private long fragmentNumber;

  private LeaderWarmUp() {}

  /** Returns the number of orders that it sequenced. */
  static long runWarmUp() {
    var warmUp = new LeaderWarmUp();
    warmUp.link.setSourceId(0);
    for (int term = 1; term <= TERM_COUNT; term++) {
      warmUp.leadTerm(term);
    }
    return warmUp.state.getNextSequence() - 1;
  }

  private void leadTerm(int term) {
    var leadership =
        new Leadership(term, state, services, models, counters, entry, clock.nanoTime());
    leadership.getSources().onResume(link, term, 1);
    for (int gatewayId = 0; gatewayId < GATEWAY_COUNT; gatewayId++) {
      nextSequences[gatewayId] = state.getOutcomes().getNextGatewaySequence(gatewayId);
      models.onSummary(
          new GatewayClockEstimator(gatewayId, ClockSettings.DEFAULTS).createSummary(), 0, false);
      requestLogon(leadership, gatewayId);
    }
    for (int slot = 0; slot < SLOTS_PER_TERM; slot++) {
      clock.advance(SLOT_NS);
      sendFragment(leadership, slot == HANDOVER_SLOT_COUNT);
      leadership.runTimers(clock.nanoTime(), _ -> true);
      if (leadership.proposeEntry(clock.nanoTime()) > 0) {
        EntryView committed = new EntryView().wrap(entry, 0, entryLength);
        state.applyEntry(committed);
        leadership.onEntryApplied(fragmentNumber, committed);
      }
      leadership.releaseEntries();
    }
    leadership.close();
  }

  /** The term serves as the session identifier and the attempt. */
  private void requestLogon(Leadership leadership, int gatewayId) {
    new LogonRequestEncoder()
        .wrapAndApplyHeader(message, 0, new MessageHeaderEncoder())
        .gatewayId(gatewayId)
        .sessionId(leadership.getTerm())
        .clientInstanceId(1)
        .attempt(leadership.getTerm())
        .isReconnect(Flag.NO)
        .handoverCause(HandoverCause.INVITATION);
    leadership
        .getSources()
        .onLogonRequest(link, new LogonRequestDecoder().wrapAndApplyHeader(message, 0, header));
  }

  private void sendFragment(Leadership leadership, boolean isHandoverEnd) {
    writer.startFragment(message, 0);
    for (int gatewayId = 0; gatewayId < GATEWAY_COUNT; gatewayId++) {
      long sequence = nextSequences[gatewayId];
      writer.startRun(gatewayId, leadership.getTerm(), sequence, sequence - 50);
      if (isHandoverEnd) {
        writer.addHandoverEnd();
      } else {
        nextSequences[gatewayId] += completeRun();
      }
    }
    int length = writer.finishFragment(++fragmentNumber, clock.nanoTime());
    FragmentDecoder fragment = new FragmentDecoder().wrapAndApplyHeader(message, 0, header);
    leadership.getSources().onFragment(link, fragment, length, false);
  }

  /** Returns the number of orders in the run. */
  private int completeRun() {
    int count = 1 + random.nextInt(MAX_RUN_ORDER_COUNT);
    if (random.nextInt(100) == 0) {
      writer.addRefusals(count, RefusalReason.WINDOW_CLOSED);
      return count;
    }
    int length = 0;
    for (int i = 0; i < count; i++) {
      int payloadLength = random.nextInt(MAX_PAYLOAD_LENGTH);
      length +=
          OrderRecord.writeRecord(
              records, length, random.nextInt(2 * SLOT_NS), entry, 0, payloadLength);
    }
    long baseTimeNs = clock.nanoTime() - SLOT_NS;
    writer.addOrders(count, baseTimeNs, 0, random.nextInt(SLOT_NS), records, 0, length);
    return count;
  }

  /** Implements {@link ReplicatedLog#append}; the entry stays in {@link #entry}. */
  private boolean appendEntry(Object[] arguments) {
    entryLength = (int) arguments[3];
    return true;
  }

  /** Returns an object whose methods run {@code methods} by name, or return zero, false or null. */
  private static <T> T createStub(Class<T> type, Map<String, Function<Object[], Object>> methods) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) -> {
              Function<Object[], Object> body = methods.get(method.getName());
              if (body != null) {
                return body.apply(arguments);
              }
              Class<?> resultType = method.getReturnType();
              return resultType == void.class
                  ? null
                  : Array.get(Array.newInstance(resultType, 1), 0);
            }));
  }
}
