package org.bilbrook.transport;

import java.net.InetAddress;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;

/**
 * Runs the work that would stall a network's thread. Each connection has at most one queued task.
 *
 * @param nodeHandshakes runs TLS handshakes between nodes, which never queue behind those of firms
 * @param firmHandshakes runs TLS handshakes in which the client has no certificate
 */
record NetworkExecutors(
    HandshakeQueue nodeHandshakes, HandshakeQueue firmHandshakes, HostResolver resolver) {
  private static final int THREAD_COUNT = Math.max(2, Math.min(4, Processors.getCount() / 8));

  static final NetworkExecutors SHARED =
      new NetworkExecutors(
          Executors.newFixedThreadPool(THREAD_COUNT, createThreadFactory("node-handshake")),
          Executors.newFixedThreadPool(THREAD_COUNT, createThreadFactory("firm-handshake")),
          new HostResolver(
              InetAddress::getByName,
              Executors.newCachedThreadPool(createThreadFactory("name-lookup"))));

  NetworkExecutors(Executor nodeExecutor, Executor firmExecutor, HostResolver resolver) {
    this(new HandshakeQueue(nodeExecutor), new HandshakeQueue(firmExecutor), resolver);
  }

  NetworkExecutors(Executor executor) {
    this(executor, executor, new HostResolver(InetAddress::getByName, executor));
  }

  private static ThreadFactory createThreadFactory(String name) {
    return task -> {
      var thread = new Thread(task, name);
      thread.setDaemon(true);
      return thread;
    };
  }
}
