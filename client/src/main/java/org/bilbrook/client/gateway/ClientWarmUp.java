package org.bilbrook.client.gateway;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.client.clock.ClockSource;
import org.bilbrook.client.clock.SystemClockSource;
import org.bilbrook.protocol.DatagramCipher;
import org.bilbrook.protocol.OutcomeBlock;

/**
 * Makes the JVM compile the code that runs for each order and each byte, on private buffers.
 * Interpreted, a frame of 100 orders takes longer than their window. See journal/client-bursts.md.
 */
final class ClientWarmUp {
  /**
   * Only C2's code uses the AES instructions, and C2 compiles a method after 15,000 calls at most.
   */
  private static final int ITERATION_COUNT = 20_000;

  private static final int PAYLOAD_LENGTH = 40;

  private static boolean hasRun;

  private final UnsafeBuffer buffer =
      new UnsafeBuffer(new byte[PAYLOAD_LENGTH + DatagramCipher.OVERHEAD_LENGTH]);
  private final ClockSource clockSource = SystemClockSource.createWithoutBound();
  private final OrderBuffer orders = new OrderBuffer(OrderBuffer.CHUNK_LENGTH);
  private final OrderHandoff handoff = new OrderHandoff(orders::appendOrder);
  private final DatagramCipher cipher =
      new DatagramCipher(0, 0, new byte[DatagramCipher.KEY_LENGTH]);
  private final OutcomeBlock outcomes = new OutcomeBlock();
  private final short[] batchIndexes = {0};

  private ClientWarmUp() {}

  /** Returns once the warm-up has run in this JVM. */
  static synchronized void runOnce() {
    if (hasRun) {
      return;
    }
    var warmUp = new ClientWarmUp();
    var tlsWarmUp = new TlsCipherWarmUp();
    for (int sequence = 0; sequence < ITERATION_COUNT; sequence++) {
      warmUp.processOrder(sequence);
      tlsWarmUp.processRecord(sequence);
    }
    hasRun = true;
  }

  /**
   * Call it after a logon. Returns once {@code warmUpTime} has passed since the first call in this
   * JVM.
   */
  static void awaitCompilation(Duration warmUpTime) throws InterruptedException {
    TimeUnit.NANOSECONDS.sleep(warmUpTime.toNanos() - (System.nanoTime() - FirstLogon.TIME_NS));
  }

  /** Initialized on first use. */
  private static final class FirstLogon {
    static final long TIME_NS = System.nanoTime();
  }

  private void processOrder(long sequence) {
    handoff.offerOrder(clockSource.getTimeNs(), 0, buffer, 0, PAYLOAD_LENGTH);
    handoff.transferOrders();
    orders.selectRun();
    orders.markRunSent();
    cipher.decryptDatagram(buffer, cipher.encryptDatagram(buffer, sequence, PAYLOAD_LENGTH));
    OutcomeBlock.writeAcknowledgements(buffer, 0, 0, sequence, 1, 0, sequence, 0, batchIndexes, 0);
    orders.releaseBelow(outcomes.wrap(buffer, 0).checkLength(buffer.capacity()).getSequence(0));
  }
}
