package org.bilbrook.tools.load;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.agrona.CloseHelper;
import org.bilbrook.checker.RunRecorder;
import org.bilbrook.tools.network.ActiveFault;
import org.bilbrook.tools.scenario.Scenario.Fault;
import org.bilbrook.tools.scenario.Workload;
import org.bilbrook.transport.NioNetwork;

/** {@link ThreadedClients} in this process. */
public final class ThreadedClientGroup implements ThreadedClients {
  private final List<ThreadContext> contexts = new ArrayList<>();
  private final Map<Integer, ThreadedGateway> gateways = new TreeMap<>();
  private final Map<Integer, ThreadedParticipant> participants = new TreeMap<>();
  private final List<String> errors = new CopyOnWriteArrayList<>();

  /** Starts {@code clients}, and does not wait for their logons. */
  public ThreadedClientGroup(Workload workload, TrueClock clock, LoadGenerator.Clients clients) {
    clients
        .gateways()
        .forEach(
            (gatewayId, credentials) ->
                gateways.put(
                    gatewayId,
                    new ThreadedGateway(gatewayId, credentials, createContext(workload, clock))));
    clients
        .participants()
        .forEach(
            (index, credentials) ->
                participants.put(
                    index,
                    new ThreadedParticipant(
                        index,
                        credentials,
                        clients.startSequence(),
                        createContext(workload, clock))));
  }

  /** Closes a gateway's or participant's client, and starts another without its memory. */
  public void restartClient(Fault.Target target, int index) {
    if (target == Fault.Target.GATEWAY) {
      Objects.requireNonNull(gateways.get(index)).requestRestart();
    } else {
      Objects.requireNonNull(participants.get(index)).restartClient();
    }
  }

  /** Replaces the faults of a gateway's or participant's network. */
  public void setNetworkFaults(Fault.Target target, int index, List<ActiveFault> faults) {
    if (target == Fault.Target.GATEWAY) {
      Objects.requireNonNull(gateways.get(index)).setNetworkFaults(faults);
    } else {
      Objects.requireNonNull(participants.get(index)).getContext().setDedicatedFaults(faults);
    }
  }

  public List<Integer> listIndexes(Fault.Target target) {
    return List.copyOf((target == Fault.Target.GATEWAY ? gateways : participants).keySet());
  }

  @Override
  public void startRecording(RunRecorder recorder, boolean recordsFeed) {
    var feedTap = new FeedTap(recordsFeed ? recorder.getFeedRecorder() : (_, _, _, _) -> {});
    participants
        .values()
        .forEach(
            participant -> participant.startRecording(recorder.createDeliveryRecorder(), feedTap));
    gateways.values().forEach(gateway -> gateway.startRecording(recorder.createGatewayRecorder()));
  }

  @Override
  public void startLoad(long measurementStartNs) {
    contexts.forEach(context -> context.setMeasurementStartNs(measurementStartNs));
    gateways.values().forEach(ThreadedGateway::startLoad);
  }

  @Override
  public LoadStatus getStatus() {
    return new LoadStatus(
        gateways.values().stream().map(ThreadedGateway::getStatus).toList(),
        participants.values().stream().map(ThreadedParticipant::getStatus).toList());
  }

  @Override
  public long getProcessId() {
    return ProcessHandle.current().pid();
  }

  @Override
  public List<String> getErrors() {
    return List.copyOf(errors);
  }

  @Override
  public void close() {
    CloseHelper.closeAll(gateways.values());
    CloseHelper.closeAll(participants.values());
    contexts.forEach(context -> context.getRealNetwork().close());
    contexts.clear();
  }

  private ThreadContext createContext(Workload workload, TrueClock clock) {
    contexts.add(new ThreadContext(workload, new NioNetwork(clock), errors::add));
    return contexts.getLast();
  }
}
