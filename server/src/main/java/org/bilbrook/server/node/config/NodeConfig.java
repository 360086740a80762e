package org.bilbrook.server.node.config;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.bilbrook.transport.HostResolver;
import org.bilbrook.transport.Security;
import org.bilbrook.transport.TlsMaterial;

/**
 * One {@code [[nodes]]} entry of the cluster file.
 *
 * @param name unique name, which is also the common name of the node's certificate
 * @param role the service that the node runs
 * @param host address at which other nodes reach the node
 * @param bindHost address on which the node listens
 * @param ports the node's ports
 * @param zone availability zone
 * @param threadCount number of ingress or relay workers; 1 for a replica
 * @param parents names of a relay's parent relays, preferred first; empty for a root relay
 * @param dataDirectory where a replica keeps its log; other roles may write records there
 * @param cpus one CPU for each polling thread, in the order in which they start; may be too few
 * @param publicHost address at which firms reach the node
 */
public record NodeConfig(
    String name,
    NodeRole role,
    String host,
    String bindHost,
    NodePorts ports,
    String zone,
    int threadCount,
    List<String> parents,
    Path dataDirectory,
    List<Integer> cpus,
    String publicHost) {

  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,62}");

  /** An IPv6 address has at least two colons, so one colon means that a port was appended. */
  private static final Pattern HOST =
      Pattern.compile("[A-Za-z0-9._-]{1,253}|([0-9A-Fa-f]*:){2,8}[0-9A-Fa-f.]*");

  /** Copies the lists. */
  public NodeConfig {
    parents = List.copyOf(parents);
    cpus = List.copyOf(cpus);
  }

  /** Creates a node whose threads are not pinned, and which firms reach at {@code host}. */
  public NodeConfig(
      String name,
      NodeRole role,
      String host,
      String bindHost,
      NodePorts ports,
      String zone,
      int threadCount,
      List<String> parents,
      Path dataDirectory) {
    this(
        name,
        role,
        host,
        bindHost,
        ports,
        zone,
        threadCount,
        parents,
        dataDirectory,
        List.of(),
        host);
  }

  public NodeConfig withCpus(List<Integer> newCpus) {
    return new NodeConfig(
        name,
        role,
        host,
        bindHost,
        ports,
        zone,
        threadCount,
        parents,
        dataDirectory,
        newCpus,
        publicHost);
  }

  public NodeConfig withPublicHost(String newHost) {
    return new NodeConfig(
        name,
        role,
        host,
        bindHost,
        ports,
        zone,
        threadCount,
        parents,
        dataDirectory,
        cpus,
        newHost);
  }

  /** Returns whether {@code name} is safe in a file name, a certificate and a credentials file. */
  public static boolean isValidName(String name) {
    return NAME.matcher(name).matches();
  }

  /** Returns whether {@code host} has the syntax of a host name or an IP address. */
  public static boolean isValidHost(String host) {
    return HOST.matcher(host).matches();
  }

  /** Returns the address to which others connect for {@code port}, without a name lookup. */
  public InetSocketAddress getAddress(int port) {
    return HostResolver.createAddress(host, port);
  }

  /** Returns the security of a link to this node, which follows it to another address. */
  public Security createPeerSecurity(TlsMaterial material) {
    return Security.forPeer(material, name, ports.basePort());
  }

  /** Returns the address on which this node listens for {@code port}, one of {@link #ports}. */
  public InetSocketAddress getBindAddress(int port) {
    return new InetSocketAddress(bindHost, port);
  }

  /** Returns the number of consecutive ports that this node uses. */
  public int getPortCount() {
    return NodePorts.getPortCount(role, threadCount);
  }

  /** Returns the directory of a replica's log. */
  public Path getLogDirectory() {
    return dataDirectory.resolve("log");
  }
}
