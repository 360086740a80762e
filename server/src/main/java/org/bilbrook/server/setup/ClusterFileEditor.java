package org.bilbrook.server.setup;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.bilbrook.log.storage.FileDisk;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.node.config.ConfigException;
import org.bilbrook.server.node.config.NodeConfig;
import org.jspecify.annotations.Nullable;

/**
 * The text of a cluster file, whose {@code [[nodes]]} tables can be edited. All other lines stay.
 * An edit that would make the file invalid throws {@link ConfigException}.
 */
public record ClusterFileEditor(ClusterConfig cluster, String text) {
  /** A table, without the comments and blank lines after its last key. */
  private static final Pattern NODE_TABLE =
      Pattern.compile(
          "(?m)(?:^\\h*\\R)?^\\h*\\[\\[\\h*nodes\\h*]].*(?:\\R|\\z)"
              + "(?:(?:^\\h*(?:#.*)?\\R)*+^\\h*[^\\[#\\s].*(?:\\R|\\z))*");

  private static final Pattern PARENTS_KEY = Pattern.compile("(?m)^\\h*parents\\h*=[^]]*].*\\R?");

  public static ClusterFileEditor load(Path file) throws IOException {
    return parseText(Files.readString(file), file);
  }

  /** Appends {@code node}, unless the file has a node with its name. */
  public ClusterFileEditor addNode(NodeConfig node) {
    return cluster.findNode(node.name()) != null
        ? this
        : parseText(
            text.stripTrailing() + "\n" + ClusterInitializer.formatNode(node), cluster.getFile());
  }

  /**
   * Puts {@code successor}, or nothing if that is null, in the position of the node {@code name}
   * and in its children's parents.
   */
  public ClusterFileEditor replaceNode(String name, @Nullable NodeConfig successor) {
    if (cluster.findNode(name) == null) {
      return successor == null ? this : addNode(successor);
    }
    if (NODE_TABLE.matcher(text).results().count() != cluster.getNodes().size()) {
      throw new ConfigException(cluster.getFile() + ": expected a [[nodes]] table for each node");
    }
    var nodes = cluster.getNodes().iterator();
    String newText =
        NODE_TABLE
            .matcher(text)
            .replaceAll(
                table ->
                    Matcher.quoteReplacement(
                        editTable(table.group(), nodes.next(), name, successor)));
    return parseText(newText, cluster.getFile());
  }

  /** Replaces the file atomically and durably, and keeps its permissions. */
  public void writeFile() throws IOException {
    Path file = cluster.getFile().toRealPath();
    if (Files.readString(file).equals(text)) {
      return;
    }
    Path copy = file.resolveSibling(file.getFileName() + ".new");
    Files.copy(file, copy, StandardCopyOption.COPY_ATTRIBUTES, StandardCopyOption.REPLACE_EXISTING);
    Files.writeString(copy, text, StandardOpenOption.TRUNCATE_EXISTING, StandardOpenOption.SYNC);
    Files.move(copy, file, StandardCopyOption.ATOMIC_MOVE);
    FileDisk.syncDirectory(Objects.requireNonNull(file.getParent()));
  }

  private static String editTable(
      String table, NodeConfig node, String oldName, @Nullable NodeConfig successor) {
    if (node.name().equals(oldName)) {
      return successor == null ? "" : ClusterInitializer.formatNode(successor);
    }
    if (!node.parents().contains(oldName)) {
      return table;
    }
    List<String> parents = new ArrayList<>(node.parents());
    if (successor != null) {
      parents.add(parents.indexOf(oldName), successor.name());
    }
    parents.remove(oldName);
    return PARENTS_KEY.matcher(table).replaceFirst(ClusterInitializer.formatParents(parents));
  }

  private static ClusterFileEditor parseText(String text, Path file) {
    return new ClusterFileEditor(
        SettingsTables.validateCluster(ClusterConfig.parse(text, file)), text);
  }
}
