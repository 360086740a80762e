package org.bilbrook.protocol;

/**
 * Layout of a feed recording. All integers are little-endian.
 *
 * <pre>
 * file:    0 i64 magic "BLBKFEED", 8 i32 format version, 12 i64 sync marker, 20 records
 * record:  0 i64 sync marker
 *          8 i32 CRC-32 of the rest of the record; CRC-32C in version 1
 *         12 i32 batchLength: 0 in a record without a batch
 *         16 i32 modelLength: 0 unless the model in force is new to the file and not in the batch
 *         20 i64 file position of the record that holds the model in force
 *         28 i32 attachmentLength; absent in version 1
 *         32 the batch, the model, and the attachment
 * </pre>
 *
 * <p>A batch's attachment is the {@link ResultList} of the private results that the firm could
 * read. The first record has no batch, and its attachment is a u8 that is 1 if the batches are
 * those of the ordering feed, followed by the CA's certificate in DER. The attachment of any later
 * record without a batch is the checkpoint of the next unsigned batches.
 *
 * <p>The sync marker is random for each file, so no payload can imitate it. A reader finds the next
 * record from any position, which allows a binary search without an index.
 */
public final class RecordingFormat {
  public static final long MAGIC = 0x4445_4546_4b42_4c42L;
  public static final int VERSION = 2;
  public static final int FILE_HEADER_LENGTH = 20;
  public static final int CHECKSUM_OFFSET = 8;
  public static final int BATCH_LENGTH_OFFSET = 12;
  public static final int MODEL_LENGTH_OFFSET = 16;
  public static final int MODEL_POSITION_OFFSET = 20;
  public static final int ATTACHMENT_LENGTH_OFFSET = 28;
  public static final int RECORD_HEADER_LENGTH = 32;

  /** The batch, the model and the attachment each have at most the length of a batch. */
  public static final int MAX_RECORD_LENGTH = RECORD_HEADER_LENGTH + 3 * Limits.MAX_BATCH_LENGTH;

  private RecordingFormat() {}
}
