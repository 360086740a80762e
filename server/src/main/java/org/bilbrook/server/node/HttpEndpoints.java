package org.bilbrook.server.node;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.BindException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.Executors;
import org.bilbrook.server.node.config.NodeConfig;

/** Serves {@code /metrics}, {@code /live} and {@code /ready}. */
final class HttpEndpoints implements AutoCloseable {
  private static final String PLAIN_TEXT = "text/plain; charset=utf-8";

  /** Keeps HTTP clients from taking the file descriptors that the node's services need. */
  static final int MAX_CONNECTION_COUNT = 64;

  private static final int EXCHANGE_TIMEOUT_S = 10;

  static {
    // The JDK's server has no other way to set its limits, and reads them once.
    System.setProperty("jdk.httpserver.maxConnections", Integer.toString(MAX_CONNECTION_COUNT));
    System.setProperty(
        "sun.net.httpserver.maxIdleConnections", Integer.toString(MAX_CONNECTION_COUNT / 2));
    System.setProperty("sun.net.httpserver.maxReqTime", Integer.toString(EXCHANGE_TIMEOUT_S));
    System.setProperty("sun.net.httpserver.maxRspTime", Integer.toString(EXCHANGE_TIMEOUT_S));
  }

  private final HttpServer server;

  HttpEndpoints(NodeRuntime runtime) throws IOException {
    InetSocketAddress address =
        getBindAddress(runtime.getNode(), runtime.getSettings(HttpSettings.DEFAULTS));
    try {
      server = HttpServer.create(address, 0);
    } catch (BindException e) {
      throw new IOException("cannot listen on " + address + ": " + e.getMessage(), e);
    }
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.createContext("/metrics", exchange -> sendMetrics(exchange, runtime.getMetrics()));
    server.createContext(
        "/live", exchange -> sendCheck(exchange, "stalled: ", runtime.findStalledThreads()));
    server.createContext(
        "/ready",
        exchange -> sendCheck(exchange, "waiting until: ", runtime.findUnmetConditions()));
    server.start();
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private static InetSocketAddress getBindAddress(NodeConfig node, HttpSettings settings) {
    int port = node.ports().getHttpPort();
    if (!settings.bind().isEmpty()) {
      return new InetSocketAddress(settings.bind(), port);
    }
    InetSocketAddress address = node.getBindAddress(port);
    return !address.isUnresolved() && address.getAddress().isLoopbackAddress()
        ? address
        : new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
  }

  private static void sendMetrics(HttpExchange exchange, NodeMetrics metrics) throws IOException {
    var writer = PrometheusTextFormatWriter.create();
    var body = new ByteArrayOutputStream();
    writer.write(body, metrics.collect());
    sendResponse(exchange, HttpURLConnection.HTTP_OK, writer.getContentType(), body.toByteArray());
  }

  private static void sendCheck(HttpExchange exchange, String prefix, List<String> failures)
      throws IOException {
    String text = failures.isEmpty() ? "ok" : prefix + String.join("; ", failures);
    int status =
        failures.isEmpty() ? HttpURLConnection.HTTP_OK : HttpURLConnection.HTTP_UNAVAILABLE;
    sendResponse(exchange, status, PLAIN_TEXT, (text + "\n").getBytes(StandardCharsets.UTF_8));
  }

  private static void sendResponse(HttpExchange exchange, int status, String type, byte[] body)
      throws IOException {
    try (exchange) {
      exchange.getResponseHeaders().set("Content-Type", type);
      exchange.sendResponseHeaders(status, body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
