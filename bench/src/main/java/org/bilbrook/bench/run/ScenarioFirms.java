package org.bilbrook.bench.run;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.bilbrook.bench.scenario.Scenario;
import org.bilbrook.server.admin.FirmSpec;

/** The firms of a run: one for each gateway, and one for each participant. */
public final class ScenarioFirms {
  private ScenarioFirms() {}

  /** Returns the gateways' firms in order of rank, followed by the participants' firms. */
  public static List<FirmSpec> createSpecs(Scenario scenario) {
    return Stream.concat(
            IntStream.range(0, scenario.load().gatewayCount())
                .mapToObj(gatewayId -> FirmSpec.createGateway("bench-gateway-" + gatewayId)),
            IntStream.range(0, scenario.participants().count())
                .mapToObj(index -> FirmSpec.createParticipant("bench-participant-" + index)))
        .toList();
  }
}
