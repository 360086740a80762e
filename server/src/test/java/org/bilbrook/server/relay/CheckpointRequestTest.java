package org.bilbrook.server.relay;

import static org.bilbrook.server.relay.SimulatedTree.MILLISECOND_NS;
import static org.bilbrook.server.relay.SimulatedTree.SECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.bilbrook.client.Credentials;
import org.bilbrook.protocol.feed.Checkpoint;
import org.bilbrook.protocol.feed.CheckpointRequest;
import org.bilbrook.protocol.feed.FeedCodec;
import org.bilbrook.protocol.sbe.feed.RejectDecoder;
import org.bilbrook.protocol.sbe.feed.RequestCheckpointEncoder;
import org.bilbrook.protocol.sbe.feed.SignedCheckpointDecoder;
import org.bilbrook.protocol.sbe.feed.Status;
import org.bilbrook.server.node.admin.FirmRole;
import org.bilbrook.server.setup.LocalTopology;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.ConnectionHandler;
import org.bilbrook.transport.Security;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A replica signs only committed and released batches, in a feed that the firm may read. */
class CheckpointRequestTest {
  private SimulatedTree tree;

  @BeforeEach
  void startTree(@TempDir Path directory) throws IOException {
    tree = new SimulatedTree(1, directory, LocalTopology.createDefault().withRelays(1, 1));
    tree.runBatches(20);
    tree.simulation.runFor(SECOND_NS);
  }

  @Test
  void signsTheSameBatchesAgainFromItsCache() {
    var requester = new Requester(FirmRole.PARTICIPANT);
    var requests =
        List.of(new CheckpointRequest(5, 12, 1, false), new CheckpointRequest(1, 20, 0, false));

    requests.forEach(requester::sendRequest);

    assertEquals(requests, requester.getVerifiedRanges());
  }

  @Test
  void signsALongRangeInParts() {
    tree.payloadLength = 500_000;
    for (int index = 0; index < 20; index++) {
      tree.runBatches(1);
      tree.simulation.runFor(100 * MILLISECOND_NS);
    }
    var requester = new Requester(FirmRole.PARTICIPANT);

    requester.sendRequest(new CheckpointRequest(21, 40, 0, false));

    CheckpointRequest range = requester.getVerifiedRanges().getFirst();
    assertTrue(range.firstBatchNumber() == 21 && range.lastBatchNumber() < 40, range::toString);
  }

  @Test
  void waitsForTheReleaseOfTheLastBatch() {
    var requester = new Requester(FirmRole.PARTICIPANT);
    var request = new CheckpointRequest(20, 21, 0, false);
    byte[] batch = tree.proposeBatch();
    tree.log.appendBatch(batch);

    requester.sendRequest(request);
    assertEquals(List.of(), requester.checkpoints);
    tree.log.truncateAfter(20);
    tree.commitBatch(batch);
    tree.simulation.runFor(200 * MILLISECOND_NS);

    assertEquals(List.of(request), requester.getVerifiedRanges());
  }

  @Test
  void signsNoBatchThatDidNotCommit() {
    byte[] uncommittedBatch = tree.proposeBatch();
    tree.leader.onLeadershipLost();
    tree.electLeader(1);
    tree.runBatches(1);
    tree.simulation.runFor(SECOND_NS);
    tree.log.truncateAfter(20);
    tree.log.appendBatch(uncommittedBatch);
    var requester = new Requester(FirmRole.PARTICIPANT);

    requester.sendRequest(new CheckpointRequest(21, 21, 0, false));

    assertEquals(List.of(), requester.checkpoints);
    assertEquals(List.of(Status.UNAVAILABLE), requester.statuses);
  }

  @Test
  void refusesTheFullFeedToAResultsOnlyFirm() {
    var requester = new Requester(FirmRole.RESULTS);

    requester.sendRequest(new CheckpointRequest(1, 1, 0, false));

    assertEquals(List.of(), requester.checkpoints);
    assertEquals(List.of(Status.UNAUTHORIZED), requester.statuses);
  }

  @Test
  void refusesAModelFromABatchWithoutOne() {
    var requester = new Requester(FirmRole.PARTICIPANT);

    requester.sendRequest(new CheckpointRequest(5, 6, 2, false));

    assertEquals(List.of(Status.UNAVAILABLE), requester.statuses);
  }

  @Test
  void signsModelWhoseBatchIsDeleted() {
    tree.log.repeatModel(6, 1);
    tree.logCopies.forEach(copy -> copy.firstIndex = 5);
    var requester = new Requester(FirmRole.PARTICIPANT);
    var request = new CheckpointRequest(10, 12, 1, false);

    requester.sendRequest(request);

    assertEquals(List.of(request), requester.getVerifiedRanges());
  }

  @Test
  void reportsDeletedModelThatNoSegmentRepeatsAsFinal() {
    tree.logCopies.forEach(copy -> copy.firstIndex = 5);
    var requester = new Requester(FirmRole.PARTICIPANT);

    requester.sendRequest(new CheckpointRequest(10, 12, 1, false));

    assertEquals(List.of(Status.BEFORE_START), requester.statuses);
  }

  @Test
  void rejectsASecondOpenRequest() {
    var requester = new Requester(FirmRole.PARTICIPANT);

    requester.sendRequest(new CheckpointRequest(1, 99, 0, false));
    requester.sendRequest(new CheckpointRequest(1, 99, 0, false));

    assertEquals(List.of(Status.MALFORMED), requester.statuses);
  }

  private final class Requester implements ConnectionHandler {
    final List<Checkpoint> checkpoints = new ArrayList<>();
    final List<Status> statuses = new ArrayList<>();
    private final FeedCodec codec = new FeedCodec();
    private final Credentials credentials;
    private final Connection connection;

    Requester(FirmRole role) {
      credentials = tree.addFirm(role);
      connection =
          tree.simulation
              .createAnonymousNetwork("recorder")
              .connect(credentials.relays().getFirst().toSocketAddress(), Security.PLAIN, this);
      codec.sendMessage(
          connection::send,
          codec.encodeLogon(credentials.firm(), credentials.token(), true, false));
    }

    void sendRequest(CheckpointRequest request) {
      var message = codec.startMessage(new RequestCheckpointEncoder());
      codec.appendBody(message, request.encode());
      codec.sendMessage(connection::send, message);
      tree.simulation.runFor(200 * MILLISECOND_NS);
    }

    List<CheckpointRequest> getVerifiedRanges() {
      for (Checkpoint checkpoint : checkpoints) {
        CheckpointRequest range = checkpoint.getRange();
        MessageDigest digest = Checkpoint.createDigest();
        if (range.modelVersion() > 0) {
          byte[] model = SimulatedTree.createModel(range.modelVersion()).encode();
          digest.update(Checkpoint.createDigest().digest(model));
        }
        for (long number = range.firstBatchNumber(); number <= range.lastBatchNumber(); number++) {
          digest.update(Checkpoint.digestBatch(tree.log.getBatch(number)));
        }
        assertTrue(checkpoint.hasDigest(digest.digest()));
        assertTrue(checkpoint.isSignedUnder(credentials.caCertificate()));
      }
      return checkpoints.stream().map(Checkpoint::getRange).toList();
    }

    @Override
    public void onMessage(
        Connection source, DirectBuffer buffer, int offset, int length, long receiveTimeNs) {
      int templateId = codec.readHeader(buffer, offset, length);
      if (templateId == SignedCheckpointDecoder.TEMPLATE_ID) {
        checkpoints.add(new Checkpoint(codec.copyBody(), 0, codec.getBodyLength()));
      } else if (templateId == RejectDecoder.TEMPLATE_ID) {
        statuses.add(codec.wrapDecoder(new RejectDecoder()).status());
      }
    }
  }
}
