package org.bilbrook.server;

import java.nio.file.Path;

/** Files that releases wrote. They never change: a new format version gets a new directory. */
public final class StoredFixture {
  /** The log has 210 orders of the firm acme, 103 of them below its snapshot. */
  public static final Path RELEASE_0_1_0 = Path.of("../server/src/test/stored/0.1.0");

  private StoredFixture() {}
}
