/*
 * The report rounds of RecoveryGate.pollStableReports. model/check runs it.
 *
 * recovery-gate.pml reads all replicas' terms and logs in one step. This model checks that the
 * rounds can stand for that step: they miss a term or a committed entry only if there was an
 * instant, since the collecting replica started, at which no peer held it.
 *
 * One bit for each peer says whether it holds the item. A running peer can gain the item at any
 * time and never loses it. A restart may lose it, and no limit applies to damaged disks. Reports
 * are created in any order, and one at a time can be delayed across restarts and rounds. The
 * collecting replica's own report is left out: it can only add the item.
 *
 * Parameters: REPLICAS (3 or 5), ROUNDS and RESTARTS. A BUG_ macro plants a bug.
 */

#define PEERS (REPLICAS - 1)

/* Incarnations start at 1, so 0 means that there is no report. */
typedef Report {
  byte incarnation;
  byte hasItem
}

typedef Peer {
  byte incarnation;
  byte hasItem;
  Report report;
  byte previousIncarnation;
  Report delayed;
  byte delayedRound
}

Peer peers[PEERS];
byte roundNumber;
byte restartCount;
bool wasItemAbsent;

/* The peer of the current step; zero between steps. */
byte i;
hidden byte j, count;

#define P peers[i]

c_decl {
  static size_t peerSize;
  static int comparePeers(const void *a, const void *b) { return memcmp(a, b, peerSize); }
}

inline countPeers(condition) {
  count = 0;
  for (j : 0 .. PEERS - 1) {
    count = count + (condition -> 1 : 0)
  }
}

inline finishStep() {
  countPeers(peers[j].hasItem);
  wasItemAbsent = wasItemAbsent || count == 0;
  i = 0;
  c_code {
    peerSize = sizeof(now.peers[0]);
    qsort(now.peers, sizeof(now.peers) / peerSize, peerSize, comparePeers);
  }
}

inline restartPeer(keepsDisk) {
  restartCount++; P.incarnation++; P.hasItem = P.hasItem && keepsDisk
}

inline createReport(target) {
  target.incarnation = P.incarnation; target.hasItem = P.hasItem
}

inline delayReport() {
  countPeers(peers[j].delayed.incarnation > 0);
  if
  :: count == 0 -> createReport(P.delayed); P.delayedRound = roundNumber
  :: else
  fi
}

#ifdef BUG_ACCEPT_EARLIER_ROUND
#define IS_CURRENT_ROUND 1
#else
#define IS_CURRENT_ROUND (P.delayedRound == roundNumber)
#endif

inline deliverReport() {
  if
  :: IS_CURRENT_ROUND ->
    P.report.incarnation = P.delayed.incarnation; P.report.hasItem = P.delayed.hasItem
  :: else
  fi;
  P.delayed.incarnation = 0; P.delayed.hasItem = 0; P.delayedRound = 0
}

#if defined(BUG_ONE_ROUND)
#define IS_STABLE 1
#elif defined(BUG_IGNORE_INCARNATION)
#define IS_STABLE (peers[j].previousIncarnation > 0)
#else
#define IS_STABLE (peers[j].report.incarnation == peers[j].previousIncarnation)
#endif

inline endRound() {
  countPeers(IS_STABLE);
  if
  :: count == PEERS -> countPeers(peers[j].report.hasItem); assert(count > 0 || wasItemAbsent)
  :: else
  fi;
  for (j : 0 .. PEERS - 1) {
    peers[j].previousIncarnation = peers[j].report.incarnation;
    peers[j].report.incarnation = 0; peers[j].report.hasItem = 0
  }
  roundNumber++
}

inline pollReports() {
  countPeers(peers[j].report.incarnation > 0);
  if
  :: count == PEERS -> endRound()
  :: else
  fi
}

#define STEP(condition, action) d_step { condition -> action; finishStep() }

init {
  d_step {
    for (j : 0 .. PEERS - 1) {
      peers[j].incarnation = 1
    }
    P.hasItem = 1;
    finishStep()
  }
  do
  :: atomic {
      if
      :: i = 0
      :: i = 1
      :: PEERS > 2 -> i = 2
      :: PEERS > 3 -> i = 3
      fi;
      if
      :: STEP(true, P.hasItem = 1)
      :: STEP(restartCount < RESTARTS, restartPeer(true))
      :: STEP(restartCount < RESTARTS, restartPeer(false))
      :: STEP(true, createReport(P.report))
      :: STEP(true, delayReport())
      :: STEP(P.delayed.incarnation > 0, deliverReport())
      :: STEP(roundNumber < ROUNDS, pollReports())
      fi
    }
  od
}
