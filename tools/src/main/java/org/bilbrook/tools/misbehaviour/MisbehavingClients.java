package org.bilbrook.tools.misbehaviour;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.bilbrook.client.Credentials;
import org.bilbrook.local.LocalCluster;
import org.bilbrook.server.node.admin.FirmManager;
import org.bilbrook.server.node.admin.FirmSpec;
import org.bilbrook.server.node.admin.SecretFiles;
import org.bilbrook.server.node.config.HostSize;
import org.bilbrook.tools.scenario.Misbehaviour;
import org.bilbrook.tools.scenario.Misbehaviour.Kind;
import org.bilbrook.transport.Processors;
import org.jspecify.annotations.Nullable;

/**
 * Runs a scenario's misbehaving connections against a local cluster. They have their own process at
 * the lowest priority, so that the clients' share of the handshakes and their garbage do not delay
 * the load generator. See journal/misbehaving-firms.md.
 */
public final class MisbehavingClients implements AutoCloseable {
  private final List<String> arguments = new ArrayList<>();
  private @Nullable Process process;

  /** Adds a firm for each kind, and writes its credentials to {@code directory}. */
  public MisbehavingClients(Misbehaviour misbehaviour, LocalCluster cluster, Path directory)
      throws IOException {
    for (Map.Entry<Kind, Double> entry : misbehaviour.connectionsPerSecond().entrySet()) {
      Kind kind = entry.getKey();
      String firm = "bench-" + kind.getKey();
      Credentials credentials = cluster.addFirms(List.of(FirmSpec.createGateway(firm))).getFirst();
      if (kind == Kind.REVOKED_TOKEN) {
        var manager = new FirmManager(cluster.getAdminClient(), LocalCluster.START_TIMEOUT);
        manager.revokeFirm(firm);
        manager.awaitPropagation();
      }
      Path file = directory.resolve(firm + ".credentials");
      SecretFiles.writeSecret(file, credentials.toFileText());
      arguments.addAll(List.of(kind.name(), entry.getValue().toString(), file.toString()));
    }
  }

  /** Starts the process, unless the scenario has no misbehaving connection. */
  public void startClients() throws IOException {
    if (arguments.isEmpty()) {
      return;
    }
    List<String> command = new ArrayList<>();
    // A small host has no idle time, so the process would never run.
    if (!HostSize.isSmall(Processors.getCount())) {
      command.addAll(List.of("chrt", "--idle", "0"));
    }
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add("-XX:+UseSerialGC");
    command.add("--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED");
    command.addAll(List.of("-cp", System.getProperty("java.class.path")));
    command.add(MisbehavingClientsMain.class.getName());
    command.addAll(arguments);
    process = new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
  }

  /** Ends the process, and returns a summary line for each kind. */
  public List<String> stopClients() throws IOException, InterruptedException {
    if (process == null) {
      return List.of();
    }
    process.getOutputStream().close();
    List<String> lines = process.inputReader().lines().map(line -> "Responses to " + line).toList();
    if (process.waitFor() != 0) {
      throw new IOException("the misbehaving clients exited with status " + process.exitValue());
    }
    return lines;
  }

  @Override
  public void close() {
    if (process != null) {
      process.destroyForcibly();
    }
  }
}
