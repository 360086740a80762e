package org.bilbrook.transport;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Phaser;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.agrona.concurrent.Agent;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class EventLoopTest {
  private final CompletableFuture<Throwable> error = new CompletableFuture<>();
  private final CompletableFuture<Boolean> agentClosed = new CompletableFuture<>();

  @ParameterizedTest
  @EnumSource(IdlePolicy.class)
  void runsTasksOnItsThreadAndClosesAgents(IdlePolicy policy) {
    try (EventLoop loop = startLoop(policy)) {
      String threadName =
          CompletableFuture.supplyAsync(() -> Thread.currentThread().getName(), loop).join();

      assertEquals("test-loop", threadName);
    }
    assertTrue(agentClosed.isDone());
    assertFalse(error.isDone());
  }

  @Test
  void stopsAndReportsFailure() {
    var failure = new IllegalStateException("invariant violated");
    try (EventLoop loop = startLoop(IdlePolicy.BLOCKING)) {
      loop.execute(
          () -> {
            throw failure;
          });

      assertSame(failure, error.join());
      assertThrows(RejectedExecutionException.class, () -> loop.execute(() -> {}));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void loopsThatCloseEachOtherDoNotDeadlock(int loopCount) throws InterruptedException {
    List<EventLoop> loops =
        Stream.generate(() -> startLoop(IdlePolicy.BLOCKING)).limit(loopCount).toList();
    var startBarrier = new Phaser(loopCount);
    var closeLatch = new CountDownLatch(loopCount);

    for (int index = 0; index < loopCount; index++) {
      EventLoop loop = loops.get(index);
      EventLoop nextLoop = loops.get((index + 1) % loopCount);
      loop.execute(
          () -> {
            startBarrier.arriveAndAwaitAdvance();
            nextLoop.close();
            closeLatch.countDown();
          });
    }

    assertTrue(closeLatch.await(30, TimeUnit.SECONDS), "close() did not return within 30 s");
  }

  private EventLoop startLoop(IdlePolicy policy) {
    var agent =
        new Agent() {
          @Override
          public int doWork() {
            return 0;
          }

          @Override
          public String roleName() {
            return "idle";
          }

          @Override
          public void onClose() {
            agentClosed.complete(true);
          }
        };
    return EventLoop.start("test-loop", new NioNetwork(), policy, error::complete, List.of(agent));
  }
}
