package org.bilbrook.tools.run;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.bilbrook.client.Credentials;
import org.bilbrook.server.node.admin.Firm;
import org.bilbrook.server.node.admin.FirmLimits;
import org.bilbrook.server.node.admin.FirmManager;
import org.bilbrook.server.node.admin.FirmRegistry;
import org.bilbrook.server.node.admin.FirmRole;
import org.bilbrook.server.node.admin.FirmSpec;
import org.bilbrook.tools.scenario.Misbehaviour;
import org.bilbrook.tools.scenario.Scenario;
import org.bilbrook.tools.scenario.Workload;

/** The firms of a run: one for each gateway, and one for each participant. */
public final class ScenarioFirms {
  private ScenarioFirms() {}

  public static String getGatewayName(int gatewayId) {
    return "bench-gateway-" + gatewayId;
  }

  public static String getParticipantName(int index) {
    return "bench-participant-" + index;
  }

  /** Returns the gateways' firms in order of rank, followed by the participants' firms. */
  static List<FirmSpec> createSpecs(Workload workload) {
    Scenario scenario = workload.getScenario();
    return Stream.concat(
            IntStream.range(0, scenario.load().gatewayCount())
                .mapToObj(gatewayId -> createGatewaySpec(workload, gatewayId)),
            IntStream.range(0, scenario.participants().count())
                .mapToObj(index -> createParticipantSpec(workload, index)))
        .toList();
  }

  private static FirmSpec createGatewaySpec(Workload workload, int gatewayId) {
    Misbehaviour misbehaviour = workload.getScenario().misbehaviour();
    long maxOrdersPerSecond =
        misbehaviour.overLimitRanks().contains(gatewayId)
            ? Math.max(
                1,
                Math.round(workload.getOrdersPerSecond(gatewayId) / misbehaviour.overLimitFactor()))
            : Firm.NO_RATE_LIMIT;
    return new FirmSpec(
        getGatewayName(gatewayId),
        workload.getClockGroup(gatewayId).isReference()
            ? Set.of(FirmRole.GATEWAY, FirmRole.REFERENCE)
            : Set.of(FirmRole.GATEWAY),
        1,
        getZone(workload.getClockGroup(gatewayId)),
        FirmLimits.NONE.withMaxOrdersPerSecond(maxOrdersPerSecond));
  }

  private static FirmSpec createParticipantSpec(Workload workload, int index) {
    String zone =
        workload.findParticipantGroup(index).map(ScenarioFirms::getZone).orElse(Firm.NO_ZONE);
    return new FirmSpec(
        getParticipantName(index), Set.of(FirmRole.PARTICIPANT), 0, zone, FirmLimits.NONE);
  }

  /** Returns the group's name, or a name derived from it if it is not valid for a zone. */
  private static String getZone(Scenario.ClockGroup group) {
    return group.name().matches("[A-Za-z0-9][A-Za-z0-9._-]{0,62}")
        ? group.name()
        : "group-" + Integer.toHexString(group.name().hashCode());
  }

  /**
   * Adds the firms that no earlier run has added, and returns new credentials for the gateways in
   * order of rank, followed by those for the participants.
   *
   * @throws IOException if the cluster has another firm with a gateway: the checker must know the
   *     true time of every order, and a benchmark must not run on a cluster that trades
   */
  public static List<Credentials> registerFirms(Workload workload, FirmManager manager)
      throws IOException {
    FirmRegistry registry = manager.getRegistry();
    for (Firm firm : registry.getFirms()) {
      if (firm.gatewayIds().stream().anyMatch(id -> !firm.name().equals(getGatewayName(id)))) {
        throw new IOException(
            "the cluster has a gateway of firm " + firm.name() + "; a benchmark needs its own");
      }
    }
    manager.addFirms(
        createSpecs(workload).stream()
            .filter(spec -> registry.findFirm(spec.name()) == null)
            .toList());
    List<Credentials> credentials =
        manager.rotateTokens(createSpecs(workload).stream().map(FirmSpec::name).toList());
    manager.awaitPropagation();
    return credentials;
  }
}
