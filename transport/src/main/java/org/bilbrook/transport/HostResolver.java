package org.bilbrook.transport;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.regex.Pattern;

/**
 * Resolves host names without blocking the caller. Thread-safe.
 *
 * <p>Each request starts a new lookup, but is answered at once with the last known address if there
 * is one. A host that moves is therefore found by a later attempt, and a slow or failed name server
 * delays no reconnection.
 */
public final class HostResolver {
  /** A blocking name lookup. */
  interface Lookup {
    InetAddress lookUpHost(String host) throws UnknownHostException;
  }

  private static final String OCTET = "(25[0-5]|2[0-4]\\d|1?\\d?\\d)";
  private static final Pattern IP_ADDRESS = Pattern.compile(OCTET + "(\\." + OCTET + "){3}|.*:.*");

  private final Lookup lookup;
  private final Executor executor;
  private final Map<String, InetAddress> knownAddresses = new HashMap<>();
  private final Map<String, CompletableFuture<Optional<InetAddress>>> lookups = new HashMap<>();

  /** {@code executor} gets at most one task for each host at a time. */
  HostResolver(Lookup lookup, Executor executor) {
    this.lookup = lookup;
    this.executor = executor;
  }

  /**
   * Returns an address for {@link Network#connect} without a name lookup: it is unresolved unless
   * {@code host} is an IP address.
   */
  public static InetSocketAddress createAddress(String host, int port) {
    return IP_ADDRESS.matcher(host).matches()
        ? new InetSocketAddress(host, port)
        : InetSocketAddress.createUnresolved(host, port);
  }

  /** Completes with the resolved address, or with {@code address} if its host is unknown. */
  synchronized CompletableFuture<InetSocketAddress> resolveAddress(InetSocketAddress address) {
    String host = address.getHostString();
    int port = address.getPort();
    CompletableFuture<Optional<InetAddress>> result = lookups.get(host);
    if (result == null || result.isDone()) {
      result = CompletableFuture.supplyAsync(() -> lookUpHost(host), executor);
      lookups.put(host, result);
    }
    InetAddress knownAddress = knownAddresses.get(host);
    if (knownAddress != null) {
      return CompletableFuture.completedFuture(new InetSocketAddress(knownAddress, port));
    }
    return result.thenApply(
        found -> found.map(value -> new InetSocketAddress(value, port)).orElse(address));
  }

  private Optional<InetAddress> lookUpHost(String host) {
    try {
      InetAddress address = lookup.lookUpHost(host);
      synchronized (this) {
        knownAddresses.put(host, address);
      }
      return Optional.of(address);
    } catch (UnknownHostException e) {
      return Optional.empty();
    }
  }
}
