package org.bilbrook.transport;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The two threads on which a process computes TLS handshakes, as in {@link NetworkExecutors}. */
final class SimulatedHandshakePool {
  private record Step(long costNs, BooleanSupplier isCancelled, Runnable completion) {}

  private final Queue<Step> steps = new ArrayDeque<>();
  private final List<PoolThread> threads = List.of(new PoolThread(), new PoolThread());

  SimulatedHandshakePool(SimulatedCpu cpu) {
    threads.forEach(cpu::addTask);
  }

  /** A step that is cancelled before it starts costs nothing. */
  void submitStep(long costNs, BooleanSupplier isCancelled, Runnable completion) {
    steps.add(new Step(Math.max(1, costNs), isCancelled, completion));
    threads.forEach(PoolThread::startNextStep);
  }

  private final class PoolThread implements SimulatedCpu.Task {
    private @Nullable Step step;
    private long remainingNs;

    @Override
    public long getRemainingNs() {
      return remainingNs;
    }

    @Override
    public void consumeTime(long durationNs) {
      remainingNs -= durationNs;
      if (step != null && remainingNs == 0) {
        step.completion().run();
        step = null;
        startNextStep();
      }
    }

    @Override
    public boolean isClosed() {
      return false;
    }

    void startNextStep() {
      while (step == null && !steps.isEmpty()) {
        Step next = steps.remove();
        if (!next.isCancelled().getAsBoolean()) {
          step = next;
          remainingNs = next.costNs();
        }
      }
    }
  }
}
