package org.bilbrook.log;

/** Thrown when a running replica's retention has deleted a segment that a command was reading. */
public final class ExpiredSegmentException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public ExpiredSegmentException(String message) {
    super(message);
  }
}
