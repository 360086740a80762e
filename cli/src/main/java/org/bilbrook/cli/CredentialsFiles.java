package org.bilbrook.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.bilbrook.client.Credentials;
import org.bilbrook.log.storage.FileDisk;
import org.bilbrook.server.node.admin.FirmManager.CredentialsStager;
import org.bilbrook.server.node.admin.SecretFiles;

/**
 * Writes the credentials of one change to pending files before its commit, and renames those after
 * it. The cluster stores only hashes, so a committed token that is in no file is lost.
 */
final class CredentialsFiles implements CredentialsStager {
  private static final String PENDING_SUFFIX = ".pending";

  /** Commits a change after it has called {@code stager}, and returns the final credentials. */
  interface Issuer {
    List<Credentials> issueTokens(CredentialsStager stager) throws IOException;
  }

  /** A concurrent or repeated command must not replace a file that has a committed token. */
  private final String commandId = HexFormat.of().toHexDigits(new SecureRandom().nextInt());

  private final Function<String, Path> fileLookup;
  private final Map<String, String> pendingTextsByFirm = new HashMap<>();

  /** {@code fileLookup} returns the final file by a firm's name. */
  CredentialsFiles(Function<String, Path> fileLookup) {
    this.fileLookup = fileLookup;
  }

  void issueCredentials(Issuer issuer) throws IOException {
    try {
      for (Credentials credentials : issuer.issueTokens(this)) {
        publishCredentials(credentials);
      }
    } catch (IOException e) {
      if (pendingTextsByFirm.isEmpty()) {
        throw e;
      }
      throw new IOException(
          "%s; if the change was committed, the files NAME.credentials.%s%s have its tokens"
              .formatted(e.getMessage(), commandId, PENDING_SUFFIX),
          e);
    }
  }

  @Override
  public void stageCredentials(List<Credentials> firms) throws IOException {
    try {
      for (Credentials credentials : firms) {
        String text = credentials.toFileText();
        SecretFiles.writeSecret(getPendingFile(credentials.firm()), text);
        pendingTextsByFirm.put(credentials.firm(), text);
      }
    } catch (IOException e) {
      for (Credentials credentials : firms) {
        discardCredentials(credentials.firm());
      }
      throw new IOException(
          "cannot write the credentials, so no firm was changed: " + e.getMessage(), e);
    }
  }

  @Override
  public void discardCredentials(String firmName) throws IOException {
    if (pendingTextsByFirm.remove(firmName) != null) {
      Files.deleteIfExists(getPendingFile(firmName));
    }
  }

  private void publishCredentials(Credentials credentials) throws IOException {
    Path file = fileLookup.apply(credentials.firm());
    Path pendingFile = getPendingFile(credentials.firm());
    String text = credentials.toFileText();
    if (!text.equals(pendingTextsByFirm.get(credentials.firm()))) {
      SecretFiles.writeSecret(pendingFile, text);
    }
    Files.move(pendingFile, file, StandardCopyOption.ATOMIC_MOVE);
    FileDisk.syncDirectory(Objects.requireNonNull(file.toAbsolutePath().getParent()));
    System.out.printf("Wrote %s (gateway ids %s)%n", file, credentials.gatewayIds());
  }

  private Path getPendingFile(String firmName) {
    return Path.of(fileLookup.apply(firmName) + "." + commandId + PENDING_SUFFIX);
  }
}
