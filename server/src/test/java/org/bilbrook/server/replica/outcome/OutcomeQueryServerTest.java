package org.bilbrook.server.replica.outcome;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import org.agrona.ExpandableArrayBuffer;
import org.bilbrook.protocol.OutcomeBlock;
import org.bilbrook.protocol.sbe.sequencer.Flag;
import org.bilbrook.protocol.sbe.sequencer.MessageHeaderDecoder;
import org.bilbrook.protocol.sbe.sequencer.MessageHeaderEncoder;
import org.bilbrook.protocol.sbe.sequencer.OutcomeQueryDecoder;
import org.bilbrook.protocol.sbe.sequencer.OutcomeQueryEncoder;
import org.bilbrook.protocol.sbe.sequencer.OutcomeReplyDecoder;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.Security;
import org.bilbrook.transport.Simulation;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OutcomeQueryServerTest {
  private static final long STEP_NS = 1_000_000;

  private record Reply(int gatewayId, boolean isAvailable, long firstSequence, int blockCount) {}

  private final Simulation simulation = new Simulation(1);
  private final OutcomeLog log = new OutcomeLog();
  private final OutcomeQueryChannel channel = new OutcomeQueryChannel();
  private final List<Reply> replies = new ArrayList<>();
  private long epoch = 1;
  private final OutcomeQueryServer server =
      new OutcomeQueryServer(channel, log, () -> epoch, simulation.getClock());
  private Connection source;

  @BeforeEach
  void connectSource() {
    var address = InetSocketAddress.createUnresolved("replica", 1);
    var header = new MessageHeaderDecoder();
    simulation
        .createNetwork("replica")
        .listen(
            address,
            Security.PLAIN,
            _ ->
                (connection, buffer, offset, _, nowNs) ->
                    channel.addQuery(
                        connection,
                        new OutcomeQueryDecoder().wrapAndApplyHeader(buffer, offset, header),
                        nowNs));
    source =
        simulation
            .createNetwork("ingress")
            .connect(
                address,
                Security.PLAIN,
                (_, buffer, offset, length, _) -> {
                  var reply = new OutcomeReplyDecoder().wrapAndApplyHeader(buffer, offset, header);
                  replies.add(
                      new Reply(
                          reply.gatewayId(),
                          reply.isAvailable() == Flag.YES,
                          reply.firstGatewaySequence(),
                          (offset + length - reply.limit()) / OutcomeBlock.HEADER_LENGTH));
                });
    simulation.runFor(10 * STEP_NS);
  }

  @Test
  void namesFirstRetainedOutcomeOrEndOfRange() {
    log.appendEntry(false, 0, 1, 1);
    log.appendEntry(true, 0);
    log.firstRetainedEntry = 1;
    sendQuery(0, 0, 2, 7);
    sendQuery(1, 1, 1, 5);

    runTurns(2);

    assertEquals(List.of(new Reply(0, true, 4, 0), new Reply(1, true, 5, 0)), replies);
  }

  @ParameterizedTest
  @ValueSource(strings = {"backfill", "damage", "epoch", "lag"})
  void reportsNoExpiryOfOutcomesThatAnotherReplicaMayHave(String cause) {
    log.appendEntry(true, cause.equals("lag") ? 1 : 0);
    log.appendEntry(true, 1);
    log.firstRetainedEntry = 1;
    log.isBackfilling = cause.equals("backfill");
    log.isDamaged = cause.equals("damage");
    epoch = cause.equals("epoch") ? 2 : 1;
    sendQuery(0, 0, 1, 4);

    runTurns(1);

    assertEquals(List.of(new Reply(0, false, 1, 0)), replies);
  }

  @Test
  void servesOutcomesOnceBackfillHasCopiedThem() {
    log.appendEntry(true, 0);
    log.appendEntry(true, 0);
    log.firstRetainedEntry = 1;
    log.isBackfilling = true;
    sendQuery(0, 0, 1, 7);
    runTurns(1);

    log.firstRetainedEntry = 0;
    log.isBackfilling = false;
    sendQuery(0, 0, 1, 7);
    runTurns(1);

    assertEquals(List.of(new Reply(0, false, 1, 0), new Reply(0, true, 1, 2)), replies);
  }

  @Test
  void givesFirmWithManyGatewaysOneTurnInEachRound() {
    log.appendEntry(true, 0, 1, 2, 3);
    for (int gatewayId = 0; gatewayId < 4; gatewayId++) {
      sendQuery(gatewayId / 3, gatewayId, 1, 4);
    }

    runTurns(4);

    assertEquals(List.of(0, 3, 1, 2), replies.stream().map(Reply::gatewayId).toList());
  }

  @Test
  void limitsReplyLengthAndSendsNoBlockBeyondRange() {
    log.appendEntry(true, new int[2000]);
    sendQuery(0, 0, 1, 6001);
    runTurns(1);
    sendQuery(0, 0, 2, 5);
    runTurns(1);

    assertEquals(List.of(new Reply(0, true, 1, 910), new Reply(0, true, 2, 2)), replies);
  }

  private void sendQuery(int firmId, int gatewayId, long firstSequence, long endSequence) {
    var query =
        new OutcomeQueryEncoder()
            .wrapAndApplyHeader(new ExpandableArrayBuffer(), 0, new MessageHeaderEncoder())
            .firmId(firmId)
            .gatewayId(gatewayId)
            .epoch(1)
            .firstGatewaySequence(firstSequence)
            .endGatewaySequence(endSequence);
    source.send(query.buffer(), 0, query.limit());
    simulation.runFor(STEP_NS);
  }

  private void runTurns(int turnCount) {
    for (int turn = 0; turn < turnCount; turn++) {
      server.runTurn();
    }
    channel.sendReplies();
    simulation.runFor(STEP_NS);
  }
}
