package org.bilbrook.tools.peer;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.agrona.IoUtil;
import org.bilbrook.server.setup.PortAllocator;
import org.bilbrook.tools.run.ThreadLayout;
import org.bilbrook.tools.run.WorkDirectory;
import org.bilbrook.tools.scenario.Scenario;
import org.bilbrook.tools.scenario.ScenarioParser;
import org.bilbrook.tools.scenario.Workload;

/** Runs the peer once, as three member processes and a client process, and removes its data. */
final class AeronTrial {
  private static final String PACKAGE_NAME = AeronTrial.class.getPackageName();
  private static final Path SHARED_MEMORY_DIRECTORY = Path.of("/dev/shm");

  private static final List<String> JAVA_OPTIONS =
      List.of(
          "-Xms1g",
          "-Xmx1g",
          "-XX:+UseZGC",
          "-XX:+AlwaysPreTouch",
          "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED",
          "--add-opens=java.base/java.util.zip=ALL-UNNAMED",
          "--enable-native-access=ALL-UNNAMED",
          "-Dagrona.disable.bounds.checks=true",
          "-Daeron.pre.touch.mapped.memory=true");

  private AeronTrial() {}

  /** With {@code isBare}, the run has no participants and is timed to the acknowledgement. */
  static TrialResult runTrial(Path scenarioFile, TrialLoad load, boolean isBare)
      throws IOException, InterruptedException {
    Scenario scenario = load.applyTo(ScenarioParser.readScenario(scenarioFile));
    ThreadLayout layout =
        ThreadLayout.computeLayout(
            new Workload(scenario), Runtime.getRuntime().availableProcessors());
    int relayCount =
        isBare ? 0 : Math.min(layout.participantThreadCount(), load.participantCount());
    double feedBytesPerSecond = scenario.load().getFeedBytesPerSecond();
    String classPath = findPeerJars() + File.pathSeparator + System.getProperty("java.class.path");
    List<Process> processes = new ArrayList<>();
    try (var ports = new PortAllocator();
        var directory = new WorkDirectory(null)) {
      Path driverDirectory = Files.createTempDirectory(SHARED_MEMORY_DIRECTORY, "bilbrook-peer-");

      try {
        var plan =
            new PeerPlan(
                scenarioFile.toString(),
                load,
                layout.gatewayThreadCount(),
                relayCount,
                PeerPlan.selectTermLength(feedBytesPerSecond),
                AeronTuning.estimateLogBytes(new Workload(scenario)),
                ports.allocatePorts(PeerPlan.countPorts(relayCount, layout.gatewayThreadCount())),
                directory.getPath().toString(),
                driverDirectory.toString());
        Path planFile = directory.getPath().resolve("plan.json");
        new ObjectMapper().writeValue(planFile.toFile(), plan);
        for (int memberId = 0; memberId < AeronTuning.MEMBER_COUNT; memberId++) {
          processes.add(startJava(classPath, "AeronNode", planFile, memberId));
        }
        processes.add(startJava(classPath, "AeronLoad", planFile));
        int exitStatus = processes.getLast().waitFor();
        if (exitStatus != 0) {
          throw new IOException("the peer's client exited with status " + exitStatus);
        }
        return new ObjectMapper().readValue(plan.resolveResultFile(), TrialResult.class);
      } finally {
        processes.forEach(process -> process.destroyForcibly().onExit().join());
        IoUtil.delete(driverDirectory.toFile(), true);
      }
    }
  }

  /** The peer's jar bundles an older Agrona, so it lies apart, in {@code lib/peer}. */
  private static Path findPeerJars() throws IOException {
    return Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator))
        .map(entry -> Path.of(entry).resolveSibling("peer"))
        .filter(Files::isDirectory)
        .findFirst()
        .orElseThrow(
            () -> new IOException("the directory lib/peer is missing from this installation"))
        .resolve("*");
  }

  private static Process startJava(String classPath, String className, Object... arguments)
      throws IOException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(JAVA_OPTIONS);
    command.addAll(List.of("-cp", classPath, PACKAGE_NAME + "." + className));
    Stream.of(arguments).map(String::valueOf).forEach(command::add);
    return new ProcessBuilder(command)
        .redirectOutput(ProcessBuilder.Redirect.DISCARD)
        .redirectError(ProcessBuilder.Redirect.INHERIT)
        .start();
  }
}
