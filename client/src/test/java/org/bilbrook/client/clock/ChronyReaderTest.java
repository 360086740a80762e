package org.bilbrook.client.clock;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.bilbrook.transport.ParserFuzzer.fuzzParser;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.bilbrook.transport.Poller;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class ChronyReaderTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final String TRACKING_LINE =
      "C0000201,192.0.2.1,4,1799224175.99,-0.000003000,0.1,0.1,12.5,-0.500,1.500,0.000040000,0.000007000,16.0,Normal";

  private final List<Process> daemons = new ArrayList<>();
  @TempDir Path directory;

  @AfterEach
  void stopDaemons() throws InterruptedException {
    for (Process daemon : daemons) {
      daemon.destroyForcibly().waitFor();
    }
  }

  @Test
  void boundIsOffsetPlusDispersionPlusHalfDelay() throws IOException {
    BoundReport report = parseTracking(TRACKING_LINE);

    assertEquals(30_000, report.getBoundNs(0));
    assertEquals(33_000, (double) report.getBoundNs(1_000_000_000), 1);
    assertEquals(ClockSource.NO_BOUND, report.getBoundNs(60_000_000_000L));
  }

  @Test
  void addsBoundOfHardwareReferenceClock() throws IOException {
    String line = TRACKING_LINE.replace("C0000201,192.0.2.1,4", "50484330,PHC0,1");
    assertEquals(BoundReport.UNSYNCHRONIZED, parseTracking(line), "without a published bound");

    Path device = Files.createDirectory(directory.resolve("0000:27:00.0"));
    Files.writeString(device.resolve("phc_error_bound"), "17000\n");
    assertEquals(47_000, parseTracking(line).getBoundNs(0));
    assertEquals(30_000, parseTracking(TRACKING_LINE).getBoundNs(0), "with an NTP source");
  }

  @Test
  void rejectsOtherOutput() {
    assertThrows(IOException.class, () -> parseTracking("506 Cannot talk to daemon"));
    assertThrows(IOException.class, () -> parseTracking("a,b,c,d,e,f,g,h,i,j,k,l,m,n"));
  }

  @Test
  void parsesMutatedOutput() {
    fuzzParser(
        TRACKING_LINE.getBytes(UTF_8),
        bytes -> assertValidBound(parseTracking(new String(bytes, UTF_8))),
        IOException.class);
  }

  static void assertValidBound(BoundReport report) {
    long boundNs = report.getBoundNs(0);
    assertTrue(boundNs >= 0 || boundNs == ClockSource.NO_BOUND, "bound " + boundNs);
  }

  /** Both daemons run with -x, so neither touches the system clock, and use loopback only. */
  @Test
  @Timeout(60)
  void followsRealDaemon() throws Exception {
    assumeTrue(
        findProgram("chronyd").isPresent() && findProgram("chronyc").isPresent(),
        "chrony is not installed");
    int port;
    try (DatagramSocket socket = new DatagramSocket(0, InetAddress.getLoopbackAddress())) {
      port = socket.getLocalPort();
    }
    // The offset option makes the client believe that the system clock is 2 ms wrong.
    List<String> clientCommand =
        startDaemon(
            "client",
            "port 0",
            "server 127.0.0.1 port " + port + " minpoll -4 maxpoll -4 offset 0.002");
    try (DaemonClockSource source = DaemonClockSource.openChrony(clientCommand)) {
      assertEquals(ClockSource.NO_BOUND, source.getBoundNs(), "bound before a server exists");

      List<String> serverCommand =
          startDaemon(
              "server",
              "port " + port,
              "bindaddress 127.0.0.1",
              "allow 127.0.0.1",
              "local stratum 3");
      assertTrue(Poller.waitUntil(() -> source.getBoundNs() != ClockSource.NO_BOUND, TIMEOUT));

      assertTrue(source.getBoundNs() >= 1_990_000, "bound " + source.getBoundNs());
      assertEquals(
          BoundReport.UNSYNCHRONIZED,
          new ChronyReader(serverCommand).readReport(0),
          "local reference");
    }
    stopDaemons();
    assertThrows(IOException.class, () -> DaemonClockSource.openChrony(clientCommand));
  }

  private BoundReport parseTracking(String line) throws IOException {
    return ChronyReader.parseTracking(line, new HardwareClocks(directory), 0);
  }

  /** Starts chronyd and returns the chronyc command that reaches it. */
  private List<String> startDaemon(String name, String... directives) throws Exception {
    Path socket = directory.resolve(name + ".sock");
    List<String> lines = new ArrayList<>(List.of(directives));
    lines.addAll(
        List.of(
            "cmdport 0",
            "bindcmdaddress " + socket,
            "pidfile " + directory.resolve(name + ".pid")));
    Path configFile = Files.write(directory.resolve(name + ".conf"), lines);
    Path logFile = directory.resolve(name + ".log");
    Process daemon =
        new ProcessBuilder(
                findProgram("chronyd").orElseThrow(),
                "-x",
                "-d",
                "-4",
                "-U",
                "-u",
                System.getProperty("user.name"),
                "-f",
                configFile.toString())
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile())
            .start();
    daemons.add(daemon);
    assertTrue(Poller.waitUntil(() -> Files.exists(socket) || !daemon.isAlive(), TIMEOUT));
    assertTrue(daemon.isAlive(), Files.readString(logFile));
    return List.of(findProgram("chronyc").orElseThrow(), "-h", socket.toString());
  }

  private static Optional<String> findProgram(String name) {
    return Stream.of(
            (System.getenv("PATH") + File.pathSeparator + "/usr/sbin").split(File.pathSeparator))
        .map(entry -> Path.of(entry, name))
        .filter(Files::isExecutable)
        .map(Path::toString)
        .findFirst();
  }
}
