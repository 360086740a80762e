package org.bilbrook.log;

/** Thrown when stored data fails its checksum or has an unsupported format version. */
public final class CorruptLogException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public CorruptLogException(String message) {
    super(message);
  }
}
