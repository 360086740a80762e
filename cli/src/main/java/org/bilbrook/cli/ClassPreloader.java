package org.bilbrook.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.Signature;
import java.security.cert.CertPathValidator;
import java.security.cert.CertificateFactory;
import java.security.spec.ECGenParameterSpec;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManager;
import org.bilbrook.transport.NioNetwork;

/**
 * Initializes the classes of a first connection on other threads, while the main thread parses the
 * command line. See journal/snapshot-start.md.
 */
public final class ClassPreloader {
  private interface Task {
    void runTask() throws GeneralSecurityException, IOException;
  }

  private ClassPreloader() {}

  /** Does nothing unless the command of {@code arguments} is {@code tail}. */
  public static void startPreloading(String[] arguments) {
    if (arguments.length == 0 || !arguments[0].equals("tail")) {
      return;
    }
    startThread(() -> new NioNetwork().close());
    startThread(ClassPreloader::createClientHello);
    startThread(ClassPreloader::initializeCurve);
  }

  private static void startThread(Task task) {
    Thread.ofPlatform()
        .name("preloader")
        .daemon()
        .start(
            () -> {
              try {
                task.runTask();
              } catch (GeneralSecurityException | IOException | UncheckedIOException _) {
                // The command's own connection fails in the same way, and reports that.
              }
            });
  }

  private static void createClientHello() throws GeneralSecurityException, IOException {
    SSLContext context = SSLContext.getInstance("TLSv1.3");
    context.init(null, new TrustManager[0], null);
    SSLEngine engine = context.createSSLEngine();
    engine.setUseClientMode(true);
    engine.wrap(
        ByteBuffer.allocate(0), ByteBuffer.allocate(engine.getSession().getPacketBufferSize()));
  }

  /** The JDK computes a table for the curve at its first use. */
  private static void initializeCurve() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    KeyPair keys = generator.generateKeyPair();
    Signature.getInstance("SHA256withECDSA").initVerify(keys.getPublic());
    CertificateFactory.getInstance("X.509");
    CertPathValidator.getInstance("PKIX");
  }
}
