package org.bilbrook.tools.load;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.agrona.CloseHelper;
import org.bilbrook.checker.RunRecorder;
import org.bilbrook.tools.scenario.Workload;
import org.bilbrook.transport.NioNetwork;

/** {@link ThreadedClients} in this process. */
public final class ThreadedClientGroup implements ThreadedClients {
  private final List<ThreadContext> contexts = new ArrayList<>();
  private final List<ThreadedGateway> gateways = new ArrayList<>();
  private final List<ThreadedParticipant> participants = new ArrayList<>();
  private final List<String> errors = new CopyOnWriteArrayList<>();

  /** Starts {@code clients}, and does not wait for their logons. */
  public ThreadedClientGroup(Workload workload, TrueClock clock, LoadGenerator.Clients clients) {
    clients
        .gateways()
        .forEach(
            (gatewayId, credentials) ->
                gateways.add(
                    new ThreadedGateway(gatewayId, credentials, createContext(workload, clock))));
    clients
        .participants()
        .forEach(
            (index, credentials) ->
                participants.add(
                    new ThreadedParticipant(
                        index,
                        credentials,
                        clients.startSequence(),
                        createContext(workload, clock))));
  }

  @Override
  public void startRecording(RunRecorder recorder, boolean recordsFeed) {
    var feedTap = new FeedTap(recordsFeed ? recorder.getFeedRecorder() : (_, _, _, _) -> {});
    participants.forEach(
        participant -> participant.startRecording(recorder.createDeliveryRecorder(), feedTap));
    gateways.forEach(gateway -> gateway.startRecording(recorder.createGatewayRecorder()));
  }

  @Override
  public void startLoad(long measurementStartNs) {
    contexts.forEach(context -> context.setMeasurementStartNs(measurementStartNs));
    gateways.forEach(ThreadedGateway::startLoad);
  }

  @Override
  public LoadStatus getStatus() {
    return new LoadStatus(
        gateways.stream().map(ThreadedGateway::getStatus).toList(),
        participants.stream().map(ThreadedParticipant::getStatus).toList());
  }

  @Override
  public List<String> getErrors() {
    return List.copyOf(errors);
  }

  @Override
  public void close() {
    CloseHelper.closeAll(gateways);
    CloseHelper.closeAll(participants);
  }

  private ThreadContext createContext(Workload workload, TrueClock clock) {
    contexts.add(new ThreadContext(workload, new NioNetwork(clock), errors::add));
    return contexts.getLast();
  }
}
