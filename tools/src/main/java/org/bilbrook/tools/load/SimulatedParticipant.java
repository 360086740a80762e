package org.bilbrook.tools.load;

import java.util.Objects;
import java.util.function.UnaryOperator;
import org.bilbrook.client.Credentials;
import org.bilbrook.client.participant.BatchDecryptor;
import org.bilbrook.client.participant.ParticipantClient;
import org.bilbrook.tools.network.ImpairedNetwork;
import org.bilbrook.transport.Network;
import org.jspecify.annotations.Nullable;

/**
 * Runs a {@link ParticipantApplication} on an embedded client. After a kill it resumes from the
 * sequence number that it had reached, as an application that saves its position would.
 */
final class SimulatedParticipant extends SimulatedClient {
  private final Credentials credentials;
  private final BatchDecryptor decryptor = new BatchDecryptor();
  private final ParticipantApplication application;

  private UnaryOperator<Network> networkDecorator = UnaryOperator.identity();
  private @Nullable ParticipantClient client;

  SimulatedParticipant(
      int index, Credentials credentials, long startSequence, ThreadContext context) {
    super(context, ParticipantApplication.createTimeline(index, context));
    this.credentials = credentials;

    application = new ParticipantApplication(index, startSequence, context, timeline);
  }

  ParticipantApplication getApplication() {
    return application;
  }

  void setNetworkDecorator(UnaryOperator<Network> decorator) {
    networkDecorator = decorator;
  }

  @Override
  int doWork(long trueClockNs) {
    if (client == null || !isRunning()) {
      return 0;
    }
    return client.doWork(timeline.toMonotonicNs(timeline.advanceTo(trueClockNs)));
  }

  @Override
  long computeDelayNs(long nowNs) {
    return Objects.requireNonNull(client).getNextDeadlineNs() - timeline.toMonotonicNs(nowNs);
  }

  @Override
  ClientStatus getStatus() {
    return application.createStatus(client);
  }

  @Override
  void startLibrary(ImpairedNetwork network) {
    client =
        new ParticipantClient(
            credentials,
            application.getSettings(),
            networkDecorator.apply(network),
            decryptor,
            application);
  }

  @Override
  void dropLibrary() {
    application.onClientDropped(Objects.requireNonNull(client));
    client = null;
  }
}
