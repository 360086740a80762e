package org.bilbrook.log.consensus;

import java.util.Arrays;
import org.bilbrook.log.storage.MarkerState;
import org.bilbrook.transport.Connection;

/**
 * Obtains the position of a marker that the leader has appended after a request, and committed. The
 * commit proves that no later term had committed anything before the request, so every entry that
 * was committed by then precedes the marker. No clock and no bound on a delay is assumed.
 */
public final class MarkerRequests {
  private record Marker(long requestId, long term, long position) {
    static final Marker NONE = new Marker(0, 0, MarkerState.NO_POSITION);
  }

  private final ConsensusContext context;
  private final Leader leader;
  private final Follower follower;

  /** The last marker that this replica has appended for each peer, and lastly for itself. */
  private final Marker[] appendedMarkers;

  private volatile long latestRequestId = Marker.NONE.requestId;
  private volatile Marker committedMarker = Marker.NONE;

  MarkerRequests(ConsensusContext context, Leader leader, Follower follower) {
    this.context = context;
    this.leader = leader;
    this.follower = follower;
    appendedMarkers = new Marker[context.peers().size() + 1];
    Arrays.fill(appendedMarkers, Marker.NONE);
  }

  /**
   * Starts or continues a request, in place of any earlier one. One other thread may call this.
   *
   * @param requestId not 0, and unique across this replica's restarts
   * @return the marker's position, which the local log may not have reached, or {@link
   *     MarkerState#NO_POSITION} until it is committed
   */
  public long pollMarkerPosition(long requestId) {
    latestRequestId = requestId;
    Marker marker = committedMarker;
    return marker.requestId == requestId ? marker.position : MarkerState.NO_POSITION;
  }

  /** Sends the open request, if any. Repeating it covers lost messages and changes of leader. */
  void sendOpenRequest() {
    long requestId = latestRequestId;
    if (requestId == committedMarker.requestId) {
      return;
    }
    Peer liveLeader = follower.getLiveLeader();
    int localIndex = appendedMarkers.length - 1;
    if (liveLeader != null) {
      context.messages().sendMarkerRequest(liveLeader.outbound, requestId);
    } else if (tryCommitMarker(localIndex, requestId)) {
      committedMarker = appendedMarkers[localIndex];
    }
  }

  void onRequest(Peer peer, Connection connection, long requestId) {
    if (tryCommitMarker(peer.index, requestId)) {
      Marker marker = appendedMarkers[peer.index];
      context.messages().sendMarkerReply(connection, requestId, marker.term, marker.position);
    }
  }

  void onReply(long requestId, long term, long position) {
    // A position from another term may belong to another epoch.
    if (requestId == latestRequestId && term == context.state().getTerm()) {
      committedMarker = new Marker(requestId, term, position);
    }
  }

  /** As leader, appends one marker for each request and term, and returns whether it committed. */
  private boolean tryCommitMarker(int requesterIndex, long requestId) {
    if (!leader.canAppendMarker()) {
      return false;
    }
    long term = context.state().getTerm();
    Marker marker = appendedMarkers[requesterIndex];
    if (marker.requestId == requestId && marker.term == term) {
      return context.tail().getCommitPosition() > marker.position;
    }
    // The sequencer's thread may append at this position first. Its entry proves as much.
    long position = context.tail().getEndPosition();
    if (context.tail().appendMarker(false)) {
      appendedMarkers[requesterIndex] = new Marker(requestId, term, position);
      context.writerWakeup().run();
    }
    return false;
  }
}
