package org.bilbrook.tools.distributed;

import java.io.IOException;
import java.io.PrintWriter;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.bilbrook.checker.recording.RecordingSet;
import org.bilbrook.client.Credentials;
import org.bilbrook.client.participant.ParticipantSettings;
import org.bilbrook.local.LocalCluster;
import org.bilbrook.server.node.admin.CertificateStore;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.tools.distributed.CoordinationCodec.Firms;
import org.bilbrook.tools.distributed.CoordinationCodec.Logons;
import org.bilbrook.tools.fault.FaultPlan;
import org.bilbrook.tools.fault.NodeControl;
import org.bilbrook.tools.fault.NodeFaults;
import org.bilbrook.tools.fault.SimulatedHost;
import org.bilbrook.tools.load.ClientStatus;
import org.bilbrook.tools.load.LoadGenerator;
import org.bilbrook.tools.load.LoadStatus;
import org.bilbrook.tools.load.ThreadAssignment;
import org.bilbrook.tools.load.ThreadedClientGroup;
import org.bilbrook.tools.load.TrueClock;
import org.bilbrook.tools.run.HostReport;
import org.bilbrook.tools.run.LoadSession;
import org.bilbrook.tools.run.RunPlan;
import org.bilbrook.tools.run.ThreadedSelection;
import org.bilbrook.tools.run.WorkDirectory;
import org.bilbrook.tools.scenario.Scenario;
import org.bilbrook.tools.scenario.Workload;
import org.bilbrook.transport.IdlePolicy;
import org.bilbrook.transport.Security;
import org.jspecify.annotations.Nullable;

/** One machine's part of a distributed run: some of the clients, and optionally some nodes. */
public final class LoadProcess {
  /** Every {@code count}-th client, starting with {@code index}. */
  public record Share(int index, int count) {
    /** Validates the fields. */
    public Share {
      if (index < 0 || index >= count) {
        throw new IllegalArgumentException(
            "a share is INDEX/COUNT with 0 <= INDEX < COUNT, but got " + index + "/" + count);
      }
    }

    boolean includes(int clientIndex) {
      return clientIndex % count == index;
    }
  }

  /**
   * What this process does.
   *
   * @param gateways null for no gateways
   * @param participants null for no participants other than those of {@code participantRelays}
   * @param participantRelays drives every participant that prefers one of these relays
   * @param hostedNodeNames nodes that this process starts, hits with faults, and stops
   * @param isCreatingCluster whether hosted replicas create a new log
   * @param threadCount number of gateway threads, and of participant threads
   */
  public record Assignment(
      @Nullable Share gateways,
      @Nullable Share participants,
      List<String> participantRelays,
      List<String> hostedNodeNames,
      boolean isCreatingCluster,
      int threadCount) {

    /** Selects from the credentials of all gateways, followed by those of all participants. */
    Firms selectFirms(List<Credentials> credentials, int gatewayCount) {
      var firms = new Firms(new HashMap<>(), new HashMap<>());
      for (int gatewayId = 0; gatewayId < gatewayCount; gatewayId++) {
        if (gateways != null && gateways.includes(gatewayId)) {
          firms.gateways().put(gatewayId, credentials.get(gatewayId).toFileText());
        }
      }
      for (int index = 0; index < credentials.size() - gatewayCount; index++) {
        Credentials firm = credentials.get(gatewayCount + index);
        if (participantRelays.contains(firm.relays().getFirst().node())
            || (participants != null && participants.includes(index))) {
          firms.participants().put(index, firm.toFileText());
        }
      }
      return firms;
    }
  }

  private final Workload workload;
  private final Scenario scenario;
  private final ClusterConfig cluster;
  private final Assignment assignment;
  private final PrintWriter output;

  /** {@code output} receives the progress. */
  public LoadProcess(
      Scenario scenario, ClusterConfig cluster, Assignment assignment, PrintWriter output) {
    this.workload = new Workload(scenario);
    this.scenario = scenario;
    this.cluster = cluster;
    this.assignment = assignment;
    this.output = output;
    assignment.participantRelays().forEach(cluster::getNode);
  }

  /** Returns once the coordinator at {@code address} has this process's recordings. */
  public void runLoad(InetSocketAddress address) throws IOException, InterruptedException {
    var clock = new TrueClock();
    Security security =
        Security.forClient(
            new CertificateStore(cluster).loadMaterial(CertificateStore.ADMIN_NAME),
            CertificateStore.ADMIN_NAME);
    for (String nodeName : assignment.hostedNodeNames()) {
      SimulatedHost.writeFile(workload, cluster, cluster.getNode(nodeName).name());
    }
    try (var directory = new WorkDirectory(null);
        LocalCluster hosted =
            LocalCluster.startSubset(
                cluster,
                assignment.hostedNodeNames(),
                NodeFaults.selectMainClass(scenario),
                assignment.isCreatingCluster());
        var link = new CoordinatorLink(address, security, clock)) {
      output.println("Waiting for the coordinator");
      try {
        link.awaitClockLock(hosted::checkNodesRunning);
        var control = new NodeControl(cluster, hosted.getAdminClient(), hosted.getNodes());
        runLoad(link, clock, control, directory.getPath());
      } catch (IOException | RuntimeException e) {
        link.reportFailure(e);
        throw e;
      }
    }
  }

  private void runLoad(CoordinatorLink link, TrueClock clock, NodeControl control, Path directory)
      throws IOException, InterruptedException {
    Firms firms = link.fetchFirms(assignment);
    var clients =
        new LoadGenerator.Clients(
            parseCredentials(firms.gateways()),
            parseCredentials(firms.participants()),
            FaultPlan.drawNamedParticipants(workload),
            Set.of(),
            ParticipantSettings.LIVE_END);
    output.printf(
        "Logging on %d gateways and %d participants%n",
        clients.gateways().size(), clients.participants().size());
    int threadCount = assignment.threadCount();
    int participantThreadCount =
        ThreadAssignment.countUnpinnedThreads(scenario, clients.participants().size(), threadCount);
    ThreadedSelection selection = ThreadedSelection.selectClients(workload);
    try (var recordings =
            new RecordingSet(directory, clock, clients.participants().containsKey(0));
        var load =
            new LoadGenerator(
                workload,
                clock,
                selection.selectEmbedded(clients),
                new ThreadedClientGroup(workload, clock, selection.selectThreaded(clients)),
                threadCount,
                participantThreadCount,
                participantThreadCount > threadCount
                    ? IdlePolicy.BLOCKING
                    : IdlePolicy.LOW_LATENCY)) {
      var session = new LoadSession(workload, clock, load, control, output);
      LoadStatus status = session.awaitLogons();
      load.startRecording(recordings);
      RunPlan plan =
          link.awaitPlan(
              new Logons(
                  Coordinator.hashScenario(scenario),
                  mapNodeNames(status.gateways()),
                  mapNodeNames(status.participants()),
                  assignment.hostedNodeNames()));
      HostReport hostReport;
      try (load) {
        // Recordings are checked against the scheduled times.
        hostReport = session.runLoad(plan, link, (_, _) -> {});
      }
      session.getSummaryLines().forEach(output::println);
      output.println(hostReport.formatLine());
      output.println("Sending the recordings");
      link.uploadRecordings(
          recordings.finish(), session.getFailures(), hostReport, session.getHostDelays());
    }
  }

  private static Map<Integer, Credentials> parseCredentials(Map<Integer, String> texts) {
    return texts.entrySet().stream()
        .collect(Collectors.toMap(Map.Entry::getKey, entry -> Credentials.parse(entry.getValue())));
  }

  private static Map<Integer, String> mapNodeNames(List<ClientStatus> statuses) {
    return statuses.stream().collect(Collectors.toMap(ClientStatus::index, ClientStatus::nodeName));
  }
}
