package org.bilbrook.log.consensus;

import java.util.HashMap;
import java.util.Map;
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

  /** The last marker that this replica has appended for each replica, by name. */
  private final Map<String, Marker> appendedMarkers = new HashMap<>();

  private volatile long latestRequestId = Marker.NONE.requestId;
  private volatile Marker committedMarker = Marker.NONE;

  MarkerRequests(ConsensusContext context, Leader leader, Follower follower) {
    this.context = context;
    this.leader = leader;
    this.follower = follower;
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
    if (liveLeader != null) {
      context.messages().sendMarkerRequest(liveLeader.outbound, requestId);
    } else if (tryCommitMarker(context.getLocalName(), requestId)) {
      committedMarker = getMarker(context.getLocalName());
    }
  }

  void onRequest(Peer peer, Connection connection, long requestId) {
    if (tryCommitMarker(peer.name, requestId)) {
      Marker marker = getMarker(peer.name);
      context.messages().sendMarkerReply(connection, requestId, marker.term, marker.position);
    }
  }

  void onReply(long requestId, long term, long position) {
    // A position from another term may belong to another epoch.
    if (requestId == latestRequestId && term == context.state().getTerm()) {
      committedMarker = new Marker(requestId, term, position);
    }
  }

  private Marker getMarker(String requesterName) {
    return appendedMarkers.getOrDefault(requesterName, Marker.NONE);
  }

  /** As leader, appends one marker for each request and term, and returns whether it committed. */
  private boolean tryCommitMarker(String requesterName, long requestId) {
    if (!leader.canAppendMarker()) {
      return false;
    }
    long term = context.state().getTerm();
    Marker marker = getMarker(requesterName);
    if (marker.requestId == requestId && marker.term == term) {
      return context.tail().getCommitPosition() > marker.position;
    }
    // The sequencer's thread may append at this position first. Its entry proves as much.
    long position = context.tail().getEndPosition();
    if (context.tail().appendMarker(false)) {
      appendedMarkers.put(requesterName, new Marker(requestId, term, position));
      context.writerWakeup().run();
    }
    return false;
  }
}
