package org.bilbrook.cli;

import static org.bilbrook.cli.Polling.waitUntil;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.bilbrook.local.LocalCluster;
import org.bilbrook.local.LocalNode;
import org.bilbrook.local.node.NodeHost;
import org.bilbrook.local.node.NodeMain;
import org.bilbrook.server.setup.LocalTopology;
import org.bilbrook.transport.Disk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Real nodes whose standard error or disk blocks. */
class BlockedNodeTest {
  private static final String TRIGGER_NAME = "hang-disk";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private final LocalTopology topology =
      LocalTopology.createDefault().withIngresses(1, 1).withRelays(1, 1);

  @Test
  void startsWhileStandardErrorIsBlocked() throws IOException {
    try (var cluster =
        LocalCluster.start(directory, topology.withMainClass(BlockedErrorMain.class))) {
      waitUntil(
          "the log has loaded",
          () -> fetchPage(cluster.getNode("replica-1"), "/metrics").contains("log_term"));
      cluster.awaitReady(LocalCluster.START_TIMEOUT);
    }
  }

  @Test
  void livenessCheckNamesHungDiskThreads() throws IOException {
    try (var cluster = LocalCluster.start(directory, topology.withMainClass(HungDiskMain.class))) {
      cluster.awaitReady(LocalCluster.START_TIMEOUT);

      Files.createFile(cluster.getConfig().getFile().resolveSibling(TRIGGER_NAME));
      CommandResult.runSuccessfully("log", "scrub", "--config", cluster.getConfig().getFile());

      waitUntil(
          "/live names the threads",
          () ->
              Stream.of("log-writer", "log-maintenance", "log-history")
                  .allMatch(fetchPage(cluster.getNode("replica-1"), "/live")::contains));
    }
  }

  @Test
  void onlyExportThreadInspectsExportDirectory() throws IOException {
    try (var cluster =
        LocalCluster.start(
            directory, topology.withSetting("log.export_directory", "\"missing\""))) {
      LocalNode replica = cluster.getNode("replica-1");
      waitUntil("the replica warns", () -> !findExportWarning(replica).isEmpty());

      assertTrue(findExportWarning(replica).contains("[log-export]"), findExportWarning(replica));
    }
  }

  private static String findExportWarning(LocalNode node) {
    try (Stream<String> lines = Files.lines(node.getLogFile())) {
      return lines.filter(line -> line.contains("not a writable directory")).findAny().orElse("");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns an empty string if the node does not answer. */
  private static String fetchPage(LocalNode node, String path) {
    URI uri = URI.create("http://127.0.0.1:" + node.getConfig().ports().getHttpPort() + path);
    try (HttpClient client = HttpClient.newHttpClient()) {
      return client
          .sendAsync(
              HttpRequest.newBuilder(uri).timeout(Polling.TIMEOUT).build(),
              HttpResponse.BodyHandlers.ofString())
          .thenApply(HttpResponse::body)
          .exceptionally(_ -> "")
          .join();
    }
  }

  /** A node whose writes to standard error never return. */
  public static final class BlockedErrorMain {
    private BlockedErrorMain() {}

    public static void main(String[] arguments) {
      System.setErr(
          new PrintStream(
              new OutputStream() {
                @Override
                public void write(int value) {
                  new Semaphore(0).acquireUninterruptibly();
                }
              }));
      NodeMain.main(arguments);
    }
  }

  /** A node whose disk operations never return once the trigger file exists. */
  public static final class HungDiskMain {
    private HungDiskMain() {}

    public static void main(String[] arguments) {
      Path trigger = Path.of(arguments[0]).resolveSibling(TRIGGER_NAME);
      NodeHost host = NodeHost.createSystem();
      NodeMain.runNode(
          arguments,
          new NodeHost(host.clock(), host.networkDecorator(), disk -> wrapDisk(disk, trigger)));
    }

    private static Disk wrapDisk(Disk disk, Path trigger) {
      return (Disk)
          Proxy.newProxyInstance(
              Disk.class.getClassLoader(),
              new Class<?>[] {Disk.class},
              (_, method, arguments) -> {
                if (Files.exists(trigger)) {
                  new Semaphore(0).acquireUninterruptibly();
                }
                return method.invoke(disk, arguments);
              });
    }
  }
}
