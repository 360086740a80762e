package org.bilbrook.checker.recording;

/** The events of a recording. The code of each is part of the file format. */
enum EventType {
  /** The true time at which the following events were published. */
  TIME_MARK(0, 1),
  SUBMITTED(1, 8),
  NOT_SUBMITTED(2, 1),
  ACKNOWLEDGED(3, 4),
  REFUSED(4, 3),
  FLAG_CHANGED(5, 2),
  AVAILABILITY_CHANGED(6, 2),
  RESTARTED(7, 2),
  DELIVERED(8, 10),

  /** The digest and the length of a batch, whose bytes follow. */
  BATCH(9, 2),
  INGRESS_CHANGED(10, 2);

  static final int MAX_FIELD_COUNT = 10;
  private static final EventType[] BY_CODE = values();

  private final int code;
  private final int fieldCount;

  EventType(int code, int fieldCount) {
    this.code = code;
    this.fieldCount = fieldCount;
  }

  static EventType fromCode(int code) {
    if (code < 0 || code >= BY_CODE.length) {
      throw new IllegalArgumentException("the recording has the unknown event code " + code);
    }
    return BY_CODE[code];
  }

  int getCode() {
    return code;
  }

  int getFieldCount() {
    return fieldCount;
  }
}
