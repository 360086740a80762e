package org.bilbrook.tools.misbehaviour;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocketFactory;
import org.bilbrook.client.Credentials;
import org.bilbrook.client.Endpoint;
import org.bilbrook.tools.scenario.Misbehaviour.Kind;

/** The process of {@link MisbehavingClients}. */
public final class MisbehavingClientsMain {
  private MisbehavingClientsMain() {}

  /**
   * Opens connections until standard input ends, and then prints each kind's response counts. The
   * arguments are triples of a kind, connections per second and a credentials file.
   */
  public static void main(String[] arguments) throws IOException {
    Map<Kind, Map<String, Integer>> countsByKind = new EnumMap<>(Kind.class);
    try (var scheduler = Executors.newSingleThreadScheduledExecutor()) {
      for (int index = 0; index < arguments.length; index += 3) {
        Kind kind = Kind.valueOf(arguments[index]);
        long intervalNs = Math.round(1e9 / Double.parseDouble(arguments[index + 1]));
        Credentials credentials = Credentials.load(Path.of(arguments[index + 2]));
        countsByKind.put(kind, scheduleConnections(scheduler, kind, intervalNs, credentials));
      }
      System.in.transferTo(OutputStream.nullOutputStream());
    }
    countsByKind.forEach((kind, counts) -> System.out.println(kind.getKey() + " " + counts));
  }

  /** Returns the count of each response, which the connections update. */
  @SuppressWarnings("FutureReturnValueIgnored") // Closing the scheduler cancels the task.
  private static Map<String, Integer> scheduleConnections(
      ScheduledExecutorService scheduler, Kind kind, long intervalNs, Credentials credentials)
      throws SSLException {
    Map<String, Integer> responseCounts = new ConcurrentSkipListMap<>();
    SSLContext tlsContext = credentials.createTlsMaterial().getContext();
    SSLSocketFactory tlsFactory = tlsContext.getSocketFactory();
    byte[] clientHello = recordClientHello(tlsContext);
    List<Endpoint> endpoints = credentials.ingresses();
    Runnable connection =
        () -> {
          Endpoint endpoint = endpoints.get(ThreadLocalRandom.current().nextInt(endpoints.size()));
          String response =
              new MisbehavingConnection(kind, credentials)
                  .runConnection(endpoint, tlsFactory, clientHello);
          responseCounts.merge(response, 1, Integer::sum);
        };
    long phaseNs = ThreadLocalRandom.current().nextLong(intervalNs);
    scheduler.scheduleAtFixedRate(
        () -> Thread.startVirtualThread(connection), phaseNs, intervalNs, TimeUnit.NANOSECONDS);
    return responseCounts;
  }

  private static byte[] recordClientHello(SSLContext tlsContext) throws SSLException {
    SSLEngine engine = tlsContext.createSSLEngine();
    engine.setUseClientMode(true);
    ByteBuffer output = ByteBuffer.allocate(engine.getSession().getPacketBufferSize());
    engine.wrap(ByteBuffer.allocate(0), output);
    return Arrays.copyOf(output.array(), output.position());
  }
}
