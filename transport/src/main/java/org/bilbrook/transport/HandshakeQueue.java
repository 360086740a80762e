package org.bilbrook.transport;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Executor;

/**
 * Runs handshake steps round-robin by remote host, so that one host's backlog delays another host's
 * next step by one step. Thread-safe.
 */
final class HandshakeQueue {
  private final Executor executor;

  /** Has no empty queue. The first host runs next. */
  private final Map<String, Queue<Runnable>> stepsByHost = new LinkedHashMap<>();

  HandshakeQueue(Executor executor) {
    this.executor = executor;
  }

  void submitStep(String remoteHost, Runnable step) {
    synchronized (this) {
      stepsByHost.computeIfAbsent(remoteHost, unused -> new ArrayDeque<>()).add(step);
    }
    executor.execute(() -> removeNextStep().run());
  }

  private synchronized Runnable removeNextStep() {
    Map.Entry<String, Queue<Runnable>> first = stepsByHost.entrySet().iterator().next();
    String host = first.getKey();
    Queue<Runnable> steps = first.getValue();
    stepsByHost.remove(host);
    if (steps.size() > 1) {
      stepsByHost.put(host, steps);
    }
    return steps.remove();
  }
}
