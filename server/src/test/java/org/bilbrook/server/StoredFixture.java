package org.bilbrook.server;

import java.nio.file.Path;

/** Files that releases wrote. They never change: a new format version gets a new directory. */
public final class StoredFixture {
  /** The log has 210 orders of the firm acme, 103 of them below its snapshot. */
  public static final Path RELEASE_0_1_0 = Path.of("../server/src/test/stored/0.1.0");

  /**
   * The log of a stopped leader has 200 orders of the firm acme: 100 that a restore kept, 50 more
   * below its snapshot, and 50 above. The ingress has a commit of each epoch. The delivery record,
   * of another run, has a replay of batches 1 to 3, and the keys of batches 4 and 5.
   */
  public static final Path RELEASE_0_3_0 = Path.of("../server/src/test/stored/0.3.0");

  /** The epoch of the log in {@link #RELEASE_0_3_0}. */
  public static final long EPOCH_0_3_0 = 2026119346948399227L;

  /** The witness files of an ingress that has seen 234 records and the ids of three firms. */
  public static final Path RELEASE_0_5_0 = Path.of("../server/src/test/stored/0.5.0");

  private StoredFixture() {}
}
