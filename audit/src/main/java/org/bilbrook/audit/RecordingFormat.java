package org.bilbrook.audit;

/**
 * Layout of a feed recording. All integers are little-endian.
 *
 * <pre>
 * file:    0 i64 magic "BLBKFEED", 8 i32 format version, 12 i64 sync marker, 20 records
 * record:  0 i64 sync marker
 *          8 i32 CRC32C of the rest of the record
 *         12 i32 batchLength
 *         16 i32 modelLength: 0 unless the model in force is new to the file and not in the batch
 *         20 i64 file position of the record that holds the model in force
 *         28 the batch, then the model
 * </pre>
 *
 * <p>The sync marker is random for each file, so no payload can imitate it. A reader finds the next
 * record from any position, which allows a binary search without an index.
 */
final class RecordingFormat {
  static final long MAGIC = 0x4445_4546_4b42_4c42L;
  static final int VERSION = 1;
  static final int FILE_HEADER_LENGTH = 20;
  static final int CHECKSUM_OFFSET = 8;
  static final int BATCH_LENGTH_OFFSET = 12;
  static final int MODEL_LENGTH_OFFSET = 16;
  static final int MODEL_POSITION_OFFSET = 20;
  static final int RECORD_HEADER_LENGTH = 28;

  private RecordingFormat() {}
}
