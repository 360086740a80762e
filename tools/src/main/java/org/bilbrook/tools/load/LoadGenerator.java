package org.bilbrook.tools.load;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.agrona.CloseHelper;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.checker.DeliveryRecorder;
import org.bilbrook.checker.GatewayRecorder;
import org.bilbrook.checker.HostDelay;
import org.bilbrook.checker.RunRecorder;
import org.bilbrook.client.Credentials;
import org.bilbrook.client.Endpoint;
import org.bilbrook.protocol.Limits;
import org.bilbrook.server.node.affinity.CpuAssignment;
import org.bilbrook.server.node.affinity.DescriptorTable;
import org.bilbrook.server.node.affinity.ThreadPinner;
import org.bilbrook.tools.network.ActiveFault;
import org.bilbrook.tools.scenario.Scenario.Fault;
import org.bilbrook.tools.scenario.Workload;
import org.bilbrook.transport.IdlePolicy;
import org.bilbrook.transport.Network;
import org.bilbrook.transport.NioNetwork;
import org.jspecify.annotations.Nullable;

/** The load threads of one process. Thread-safe once constructed. */
public final class LoadGenerator implements AutoCloseable {
  private static final int MAX_CLIENT_ERROR_COUNT = 20;

  /**
   * The clients that one process drives.
   *
   * @param gateways credentials by gateway identifier
   * @param participants credentials by participant index
   * @param participantsNamedByFault indexes of participants that get a separate thread
   * @param faultyRelays names of relays whose participants get separate threads
   * @param startSequence where participants start; see {@code ParticipantSettings}
   */
  public record Clients(
      Map<Integer, Credentials> gateways,
      Map<Integer, Credentials> participants,
      Set<Integer> participantsNamedByFault,
      Set<String> faultyRelays,
      long startSequence) {

    /** Returns the clients whose gateway identifier or participant index passes its filter. */
    public Clients selectClients(IntPredicate gatewayFilter, IntPredicate participantFilter) {
      Map<Integer, Credentials> selectedGateways = new HashMap<>(gateways);
      selectedGateways.keySet().removeIf(gatewayId -> !gatewayFilter.test(gatewayId));
      Map<Integer, Credentials> selectedParticipants = new HashMap<>(participants);
      selectedParticipants.keySet().removeIf(index -> !participantFilter.test(index));
      return new Clients(
          selectedGateways,
          selectedParticipants,
          participantsNamedByFault,
          faultyRelays,
          startSequence);
    }
  }

  private record Placement(LoadThread<?> thread, SimulatedClient client) {}

  /** The live feed of one thread's participants that leaves them the time to catch up. */
  private static final double CATCH_UP_BYTES_PER_SECOND_PER_THREAD = 200e6;

  private final Workload workload;
  private final TrueClock trueClock;
  private final ThreadedClients threadedClients;
  private final IdlePolicy participantIdlePolicy;
  private final boolean hasUnnamedParticipant;
  private final List<LoadThread<SimulatedGateway>> gatewayThreads = new ArrayList<>();
  private final List<LoadThread<SimulatedParticipant>> participantThreads = new ArrayList<>();
  private final Map<Integer, Placement> gatewayPlacements = new HashMap<>();
  private final Map<Integer, Placement> participantPlacements = new HashMap<>();
  private final BlockingQueue<String> clientErrors =
      new LinkedBlockingQueue<>(MAX_CLIENT_ERROR_COUNT);
  private final CompletableFuture<Void> threadFailure = new CompletableFuture<>();

  private volatile CpuAssignment cpuAssignment = CpuAssignment.NONE;
  private volatile AutoCloseable pinning = () -> {};

  /** Starts the threads on which {@code clients} log on, and takes over {@code threadedClients}. */
  public LoadGenerator(
      Workload workload,
      TrueClock trueClock,
      Clients clients,
      ThreadedClients threadedClients,
      int gatewayThreadCount,
      int participantThreadCount) {
    this(
        workload,
        trueClock,
        clients,
        threadedClients,
        gatewayThreadCount,
        participantThreadCount,
        IdlePolicy.LOW_LATENCY);
  }

  /** {@code participantIdlePolicy} is {@code BLOCKING} for threads that have no CPU each. */
  public LoadGenerator(
      Workload workload,
      TrueClock trueClock,
      Clients clients,
      ThreadedClients threadedClients,
      int gatewayThreadCount,
      int participantThreadCount,
      IdlePolicy participantIdlePolicy) {
    this.workload = workload;
    this.participantIdlePolicy = participantIdlePolicy;
    this.trueClock = trueClock;
    this.threadedClients = threadedClients;
    DescriptorTable.reserveCapacity();
    Map<Integer, Endpoint> workers = new HashMap<>();
    clients.participants().forEach((index, firm) -> workers.put(index, firm.relays().getFirst()));
    workers.keySet().removeAll(clients.participantsNamedByFault());
    hasUnnamedParticipant = !workers.isEmpty();
    List<Integer> named =
        clients.participants().keySet().stream()
            .filter(clients.participantsNamedByFault()::contains)
            .sorted()
            .toList();
    try {
      ThreadAssignment.assignParticipants(workers, clients.faultyRelays(), participantThreadCount)
          .forEach(indexes -> startParticipantThread(clients, indexes));

      double namedBytesPerSecond =
          named.size() * workload.getScenario().withPeakLoad().load().getFeedBytesPerSecond();
      int namedThreadCount =
          Math.clamp(
              (long) Math.ceil(namedBytesPerSecond / CATCH_UP_BYTES_PER_SECOND_PER_THREAD),
              1,
              Math.max(1, participantThreadCount));
      for (int start = 0, size = Math.ceilDiv(named.size(), namedThreadCount);
          start < named.size();
          start += size) {
        startParticipantThread(clients, named.subList(start, Math.min(named.size(), start + size)));
      }
      ThreadAssignment.assignGateways(workload, clients.gateways().keySet(), gatewayThreadCount)
          .forEach(gatewayIds -> startGatewayThread(clients, gatewayIds));
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  /** Returns once every participant records its deliveries; no order may be sent before. */
  public void startRecording(RunRecorder recorder) throws IOException, InterruptedException {
    boolean recordsFeed =
        hasUnnamedParticipant || threadedClients.getStatus().participants().isEmpty();
    threadedClients.startRecording(recorder, !recordsFeed);
    var feedTap = new FeedTap(recordsFeed ? recorder.getFeedRecorder() : (_, _, _, _) -> {});
    for (LoadThread<SimulatedParticipant> thread : participantThreads) {
      DeliveryRecorder deliveries = recorder.createDeliveryRecorder();
      thread.setRecorderFlusher(deliveries::flush);
      thread.executeTask(
          () ->
              thread
                  .getClients()
                  .forEach(client -> client.getApplication().startRecording(deliveries, feedTap)));
    }
    for (LoadThread<SimulatedGateway> thread : gatewayThreads) {
      GatewayRecorder orders = recorder.createGatewayRecorder();
      thread.setRecorderFlusher(orders::flush);
      thread.executeTask(
          () ->
              thread
                  .getClients()
                  .forEach(client -> client.getApplication().startRecording(orders)));
    }
    getStatus();
  }

  /** Sets the CPUs to which {@link #startLoad} pins the load threads. */
  public void setCpuAssignment(CpuAssignment cpuAssignment) {
    this.cpuAssignment = cpuAssignment;
  }

  /** Schedules warm-up so that it ends at {@code measurementStartNs}. */
  public void startLoad(long measurementStartNs) {
    threadedClients.startLoad(measurementStartNs);
    // The threads of participants that a fault names come last, and get only CPUs that remain.
    Map<String, Integer> cpuIndexes = new HashMap<>();
    Stream.concat(gatewayThreads.stream(), participantThreads.stream())
        .forEach(
            thread ->
                cpuIndexes.put(
                    thread.getName(), ThreadedClientProcess.CPU_COUNT + cpuIndexes.size()));
    pinning = ThreadPinner.start(cpuAssignment, () -> cpuIndexes, List::of);
    participantThreads.forEach(thread -> thread.setMeasurementStartNs(measurementStartNs));
    for (LoadThread<SimulatedGateway> thread : gatewayThreads) {
      thread.setMeasurementStartNs(measurementStartNs);
      thread.executeTask(
          () -> thread.getClients().forEach(client -> client.getApplication().startLoad()));
    }
  }

  /** Starts or ends {@code fault} on one client; does nothing if another process drives it. */
  public void setFaultActive(
      Fault.Target target, int clientIndex, ActiveFault fault, boolean isActive) {
    Placement placement = findPlacement(target, clientIndex);
    if (placement != null) {
      placement.thread().executeTask(() -> placement.client().setFaultActive(fault, isActive));
    }
  }

  /** Starts a second client of an embedded gateway, while the first keeps submitting. */
  public void startSecondGatewayClient(int gatewayId) {
    Placement placement = Objects.requireNonNull(gatewayPlacements.get(gatewayId));
    placement.thread().executeTask(((SimulatedGateway) placement.client())::startSecondClient);
  }

  /** Applies {@code decorator} to an embedded participant's network from its next restart on. */
  public void decorateParticipantNetwork(int index, UnaryOperator<Network> decorator) {
    Placement placement = Objects.requireNonNull(participantPlacements.get(index));
    placement
        .thread()
        .executeTask(
            () -> ((SimulatedParticipant) placement.client()).setNetworkDecorator(decorator));
  }

  /**
   * Asks every thread for the state of its clients.
   *
   * @throws IllegalStateException if a load thread has failed
   */
  public LoadStatus getStatus() throws InterruptedException {
    LoadStatus threaded = threadedClients.getStatus();
    return new LoadStatus(
        collectStatuses(gatewayThreads, threaded.gateways()),
        collectStatuses(participantThreads, threaded.participants()));
  }

  /** Returns how long after they were due the gateways sent their frames, since warm-up. */
  public Histogram getFrameLateness() throws InterruptedException {
    Histogram total = ThreadContext.createLatenessHistogram();
    for (LoadThread<?> thread : gatewayThreads) {
      total.add(awaitReply(thread::requestLateness));
    }
    return total;
  }

  /** Returns each load thread's stalls since the previous call, named with {@code namePrefix}. */
  public List<HostDelay.Source> takeStalls(String namePrefix) {
    return Stream.<LoadThread<?>>concat(gatewayThreads.stream(), participantThreads.stream())
        .map(
            thread ->
                new HostDelay.Source(
                    namePrefix + thread.getName(),
                    toServiceIds(listIndexes(gatewayPlacements, thread)),
                    listIndexes(participantPlacements, thread),
                    thread.takeStalls()))
        .toList();
  }

  /** Converts gateways' ranks to the identifiers that the checker knows them by. */
  public List<Integer> toServiceIds(List<Integer> ranks) {
    return ranks.stream().map(workload::getServiceId).toList();
  }

  public ThreadedClients getThreadedClients() {
    return threadedClients;
  }

  /** Returns the name of the thread that drives a client of this process. */
  public String getThreadName(Fault.Target target, int clientIndex) {
    Placement placement = findPlacement(target, clientIndex);
    return placement == null
        ? "threaded " + target.name().toLowerCase(Locale.ROOT) + " " + clientIndex
        : placement.thread().getName();
  }

  /** Returns the first messages about clients that have ended by themselves. */
  public List<String> getClientErrors() {
    return Stream.concat(clientErrors.stream(), threadedClients.getErrors().stream()).toList();
  }

  /** Stops all threads, after which no recorder is called. */
  @Override
  public void close() {
    CloseHelper.close(pinning);
    CloseHelper.closeAll(gatewayThreads);
    CloseHelper.closeAll(participantThreads);
    threadedClients.close();
  }

  private static List<Integer> listIndexes(
      Map<Integer, Placement> placements, LoadThread<?> thread) {
    return placements.entrySet().stream()
        .filter(entry -> entry.getValue().thread().equals(thread))
        .map(Map.Entry::getKey)
        .toList();
  }

  private @Nullable Placement findPlacement(Fault.Target target, int clientIndex) {
    return (target == Fault.Target.GATEWAY ? gatewayPlacements : participantPlacements)
        .get(clientIndex);
  }

  private void startGatewayThread(Clients clients, List<Integer> gatewayIds) {
    ThreadContext context = createContext();
    var payloadBuffer = new UnsafeBuffer(new byte[Limits.MAX_PAYLOAD_LENGTH]);
    List<SimulatedGateway> gateways = new ArrayList<>();
    for (int gatewayId : gatewayIds) {
      Credentials credentials = Objects.requireNonNull(clients.gateways().get(gatewayId));
      gateways.add(new SimulatedGateway(gatewayId, credentials, context, payloadBuffer));
    }
    gatewayThreads.add(
        startThread(
            "gateways-" + gatewayThreads.size(),
            context,
            gatewayIds,
            gateways,
            IdlePolicy.LOW_LATENCY,
            gatewayPlacements));
  }

  private void startParticipantThread(Clients clients, List<Integer> indexes) {
    ThreadContext context = createContext();

    List<SimulatedParticipant> participants = new ArrayList<>();
    for (int index : indexes) {
      Credentials credentials = Objects.requireNonNull(clients.participants().get(index));
      participants.add(
          new SimulatedParticipant(index, credentials, clients.startSequence(), context));
    }
    String name = "participants-" + participantThreads.size();
    participantThreads.add(
        startThread(
            name, context, indexes, participants, participantIdlePolicy, participantPlacements));
  }

  private <C extends SimulatedClient> LoadThread<C> startThread(
      String name,
      ThreadContext context,
      List<Integer> indexes,
      List<C> clients,
      IdlePolicy idlePolicy,
      Map<Integer, Placement> placements) {
    var thread =
        new LoadThread<>(name, context, clients, idlePolicy, threadFailure::completeExceptionally);
    for (int position = 0; position < indexes.size(); position++) {
      placements.put(indexes.get(position), new Placement(thread, clients.get(position)));
    }
    return thread;
  }

  private ThreadContext createContext() {
    return new ThreadContext(workload, new NioNetwork(trueClock), clientErrors::offer);
  }

  private List<ClientStatus> collectStatuses(
      List<? extends LoadThread<?>> threads, List<ClientStatus> otherStatuses)
      throws InterruptedException {
    List<ClientStatus> statuses = new ArrayList<>(otherStatuses);
    for (LoadThread<?> thread : threads) {
      statuses.addAll(awaitReply(thread::requestStatuses));
    }
    statuses.sort(Comparator.comparingInt(ClientStatus::index));
    return statuses;
  }

  /** A thread that has failed rejects the request or never answers it. */
  private <T> T awaitReply(Supplier<CompletableFuture<T>> request) throws InterruptedException {
    try {
      CompletableFuture<T> reply;
      try {
        reply = request.get();
      } catch (RejectedExecutionException e) {
        reply = new CompletableFuture<>();
      }
      CompletableFuture.anyOf(reply, threadFailure).get();
      return reply.get();
    } catch (ExecutionException e) {
      throw new IllegalStateException("a load thread failed", e.getCause());
    }
  }
}
