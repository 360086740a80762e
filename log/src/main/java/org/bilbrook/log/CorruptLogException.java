package org.bilbrook.log;

/** Thrown when stored data fails its checksum or has an unsupported format version. */
public final class CorruptLogException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final long resumeIndex;

  public CorruptLogException(String message) {
    this(message, Long.MAX_VALUE);
  }

  public CorruptLogException(String message, long resumeIndex) {
    super(message);
    this.resumeIndex = resumeIndex;
  }

  /** Returns the index from which the log may be readable again, or {@link Long#MAX_VALUE}. */
  public long getResumeIndex() {
    return resumeIndex;
  }
}
