package org.bilbrook.server.replica.state;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.HexFormat;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.protocol.sbe.control.MessageHeaderDecoder;
import org.bilbrook.protocol.sbe.control.SessionRecordDecoder;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Session records of control record versions 2 and 3. The bytes never change. */
class StoredSessionTest {
  private static final String VERSION_2_FIELDS =
      "070001000000020000000000000003000000000000000400000000000000050000000000000001";

  @ParameterizedTest
  @CsvSource({"2700280001000200, '', 0", "2f00280001000300, 0900000000000000, 9"})
  void decodesSessionRecord(String header, String laterFields, long firstConnectTimeNs) {
    var buffer = new UnsafeBuffer(HexFormat.of().parseHex(header + VERSION_2_FIELDS + laterFields));
    var decoder =
        new SessionRecordDecoder().wrapAndApplyHeader(buffer, 0, new MessageHeaderDecoder());

    assertEquals(
        new Session(
            1,
            2,
            3,
            4,
            firstConnectTimeNs,
            5,
            Session.EndState.CONNECTED,
            0,
            Session.Predecessor.NONE),
        Session.decode(decoder));
  }
}
