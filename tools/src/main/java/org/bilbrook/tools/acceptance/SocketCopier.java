package org.bilbrook.tools.acceptance;

import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies a socket's input on a virtual thread. */
final class SocketCopier {
  private static final Logger LOGGER = LoggerFactory.getLogger(SocketCopier.class);

  private SocketCopier() {}

  /** Closes {@code target} once either side has closed or failed. */
  static void startCopying(Socket source, OutputStream target) {
    Thread.startVirtualThread(
        () -> {
          try (target) {
            source.getInputStream().transferTo(target);
          } catch (IOException e) {
            LOGGER.debug("copying from {} ended", source, e);
          }
        });
  }
}
