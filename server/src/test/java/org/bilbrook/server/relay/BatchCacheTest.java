package org.bilbrook.server.relay;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.protocol.BatchWriter;

class BatchCacheTest {
  @Property(tries = 50, seed = "1")
  void neverReturnsOverwrittenBytes(@ForAll long seed) {
    var random = new Random(seed);
    var cache = new BatchCache(2048);
    Map<Long, UnsafeBuffer> batches = new HashMap<>();

    for (int i = 0; i < 300; i++) {
      long batchNumber = 1L + random.nextInt(40);
      UnsafeBuffer batch = batches.computeIfAbsent(batchNumber, key -> createBatch(key, random));
      cache.add(new BatchView().wrap(batch, 0, batch.capacity()));

      assertTrue(cache.contains(batchNumber));
      batches.forEach(
          (number, expected) -> {
            BatchView cached = cache.get(number);
            if (cached != null) {
              assertEquals(
                  expected,
                  new UnsafeBuffer(cached.getBuffer(), cached.getOffset(), cached.getLength()));
            }
          });
    }
  }

  private static UnsafeBuffer createBatch(long batchNumber, Random random) {
    var batch = new UnsafeBuffer(new byte[BatchView.HEADER_LENGTH + random.nextInt(900)]);
    random.nextBytes(batch.byteArray());
    new BatchWriter().startBatch(batch, 0, batchNumber, 1, 0, new byte[0], 0, 0, 0, 0);
    return batch;
  }
}
