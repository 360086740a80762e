package org.bilbrook.local.node;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.node.config.ConfigException;
import org.bilbrook.server.setup.SettingsTables;

/**
 * The main class of a {@link LocalCluster}'s nodes. The arguments are the cluster file, the node's
 * name and optionally {@link #CREATE_CLUSTER_OPTION}.
 */
public final class NodeMain {
  public static final String CREATE_CLUSTER_OPTION = "--create-cluster";

  private static final int ERROR_EXIT_STATUS = 2;

  private NodeMain() {}

  public static void main(String[] arguments) {
    runNode(arguments, NodeHost.createSystem());
  }

  /** Runs the node on {@code host}. */
  public static void runNode(String[] arguments, NodeHost host) {
    Thread.ofPlatform().name("parent-monitor").daemon().start(NodeMain::haltAtEndOfInput);
    try {
      ClusterConfig cluster = SettingsTables.loadCluster(Path.of(arguments[0]));
      boolean isCreatingCluster = List.of(arguments).contains(CREATE_CLUSTER_OPTION);
      NodeProcess.runNode(cluster, cluster.getNode(arguments[1]), isCreatingCluster, host);
    } catch (IOException | UncheckedIOException | ConfigException e) {
      System.err.println("bilbrook: " + e.getMessage());
      Runtime.getRuntime().halt(ERROR_EXIT_STATUS);
    }
  }

  /** Standard input is a pipe from the parent, which the kernel closes when the parent ends. */
  private static void haltAtEndOfInput() {
    try {
      System.in.transferTo(OutputStream.nullOutputStream());
    } catch (IOException e) {
      System.err.println("bilbrook: cannot read the pipe from the parent: " + e.getMessage());
    }
    Runtime.getRuntime().halt(ERROR_EXIT_STATUS);
  }
}
