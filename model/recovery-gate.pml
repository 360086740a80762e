/*
 * Raft with the recovery gate of RecoveryGate.java. model/check runs it.
 *
 * Checked: no two leaders share a term, a leader holds every entry committed in an earlier term,
 * and no committed entry changes. Any replica may restart at any time. A restart may also put it
 * on an old or empty disk, as long as a majority of disks is undamaged; a disk is damaged until
 * its gate opens.
 *
 * There are no message queues. A campaign (one candidacy, and the leadership if it wins) is an
 * object that any replica may hear from at any later time, also after its owner was deposed or
 * restarted, and it keeps the votes and confirmations of replicas that have since lost them.
 * Pre-votes, timeouts and the test for a live leader only remove behaviours, and are left out.
 * So are snapshots, and a follower's records that are not yet durable. The two rounds of reports
 * are one step, taken at the instant between them; report-rounds.pml checks that this is sound.
 *
 * Also checked: the floor that the reports give covers every commit. All replicas vote here;
 * membership.pml changes the voters.
 *
 * Parameters: REPLICAS (3 or 5), CAMPAIGNS (at most 3, the first of which has won term 1),
 * RESTARTS, ENTRIES (at most 6), WRITE_DELAY (1 makes the leader's write a separate step) and
 * FORWARDING (1 lets replicas copy better logs without a leader). A BUG_ macro plants a bug.
 */

#ifndef WRITE_DELAY
#define WRITE_DELAY 0
#endif
#ifndef FORWARDING
#define FORWARDING 0
#endif

#define MAJORITY (REPLICAS / 2 + 1)

/* A log is the terms of its entries as base-4 digits, the last entry lowest. */
#define LENGTH(log) \
  (((log) > 0) + ((log) > 3) + ((log) > 15) + ((log) > 63) + ((log) > 255) + ((log) > 1023))
#define PREFIX(log, count) ((log) >> (2 * (LENGTH(log) - (count))))
#define IS_PREFIX(a, b) (LENGTH(a) <= LENGTH(b) && PREFIX(b, LENGTH(a)) == (a))
#define VERSION(log) (((log) & 3) * 8 + LENGTH(log))
#define MAX(a, b) ((a) > (b) -> (a) : (b))

#define OPEN 0
#define CLOSED 1
#define ADMITTED 2
#define RESTRICTED 3

/* Whatever refers to a replica is stored in it, so that sorting the array removes symmetry. */
typedef Replica {
  byte term;
  short log;
  byte isVoteSpent;
  byte gate;
  byte floor;
  byte isDamaged;
  byte campaign;            /* 1 + the campaign that it runs, or 0 */
  byte counted[CAMPAIGNS];  /* the candidate has its vote, or the length that the leader counts */
  byte admission[CAMPAIGNS] /* the marker appended after the leader heard this incarnation */
}

typedef Campaign {
  byte term;
  short log;
  byte isActive;
  byte hasWon;
  byte commitLength
}

Replica replicas[REPLICAS];
Campaign campaigns[CAMPAIGNS];
byte campaignCount = 1;
byte restartCount;
short committedLog;
byte commitTerm; /* the term in which committedLog was reached */

/* The replica, campaign and entry counts of the current step; zero between steps. */
byte i, c, k, knownLength;
hidden byte j, count;
hidden short bestLog, reportedLog, prefixLog;

#define R replicas[i]
#define C campaigns[c]
#define IS_OWNER (R.campaign == c + 1)
#define MAY_APPEND (LENGTH(C.log) < ENTRIES)

c_decl {
  static size_t replicaSize;
  static int compareReplicas(const void *a, const void *b) { return memcmp(a, b, replicaSize); }
}

inline countReplicas(condition) {
  count = 0;
  for (j : 0 .. REPLICAS - 1) {
    count = count + (condition -> 1 : 0)
  }
}

/* A candidate or a leader reports its whole log, including what it has not written yet. */
inline findReportedLog(index) {
  reportedLog = replicas[index].log;
#ifndef BUG_LEADER_REPORTS_DURABLE
  if
  :: replicas[index].campaign > 0 -> reportedLog = campaigns[replicas[index].campaign - 1].log
  :: else
  fi
#endif
}

inline clearCounts(campaignIndex) {
  for (j : 0 .. REPLICAS - 1) {
    replicas[j].counted[campaignIndex] = 0
  }
}

inline clearAdmissions() {
  for (j : 0 .. CAMPAIGNS - 1) {
    R.admission[j] = 0
  }
}

inline endCampaign() {
  if
  :: R.campaign > 0 ->
    campaigns[R.campaign - 1].isActive = 0; clearCounts(R.campaign - 1); R.campaign = 0
  :: else
  fi
}

inline observeTerm(otherTerm) {
  if
  :: otherTerm > R.term -> R.term = otherTerm; R.isVoteSpent = 0; endCampaign()
  :: else
  fi
}

inline appendEntry() {
  C.log = C.log * 4 + C.term;
  for (j : 0 .. REPLICAS - 1) {
    if
    :: replicas[j].campaign == c + 1 && !WRITE_DELAY ->
      replicas[j].log = C.log; replicas[j].counted[c] = LENGTH(C.log)
    :: else
    fi
  }
}

inline finishStep() {
  if
  :: R.gate >= ADMITTED && VERSION(R.log) >= R.floor -> R.gate = OPEN; R.floor = 0; R.isDamaged = 0
  :: else
  fi;
  i = 0; c = 0; k = 0; knownLength = 0;
  c_code {
    replicaSize = sizeof(now.replicas[0]);
    qsort(now.replicas, REPLICAS, replicaSize, compareReplicas);
  }
}

/* Raft. */

inline standForElection() {
  endCampaign();
  c = campaignCount; campaignCount++;
  R.term++; R.isVoteSpent = 1; R.campaign = c + 1; R.counted[c] = 1;
  C.term = R.term; C.log = R.log; C.isActive = 1
}

#ifdef BUG_VOTE_BELOW_FLOOR
#define MAY_VOTE 1
#else
#define MAY_VOTE (R.gate == OPEN || (R.gate == RESTRICTED && VERSION(C.log) >= R.floor))
#endif

inline handleVoteRequest() {
  observeTerm(C.term);
  findReportedLog(i);
  if
  :: !R.isVoteSpent && VERSION(C.log) >= VERSION(reportedLog) && MAY_VOTE ->
    R.isVoteSpent = 1; R.counted[c] = C.isActive
  :: else
  fi
}

inline winElection() {
  countReplicas(replicas[j].counted[c]);
  if
  :: count >= MAJORITY ->
    for (j : 0 .. CAMPAIGNS - 1) {
      assert(!(campaigns[j].hasWon && campaigns[j].term == C.term))
    }
    assert(C.term < commitTerm || IS_PREFIX(committedLog, C.log));
    C.hasWon = 1;
    clearCounts(c)
  :: else
  fi
}

/* The replica drops what conflicts with the leader, and stores and confirms k entries. */
inline handleAppend() {
  observeTerm(C.term);
  endCampaign();
  R.isVoteSpent = 1;
  do
  :: !IS_PREFIX(R.log, C.log) -> R.log = R.log >> 2
  :: else -> break
  od;
  R.log = (k > LENGTH(R.log) -> PREFIX(C.log, k) : R.log);
  R.counted[c] = (C.isActive -> k : 0)
}

#ifdef BUG_FORWARD_OLDER_LOG
#define IS_SOURCE_BETTER 1
#else
#define IS_SOURCE_BETTER (VERSION(prefixLog) > VERSION(R.log))
#endif

/*
 * A source holds knownLength entries of any leader's log, also of a deposed one. The replica drops
 * what conflicts with them, and stores k of them. Nobody counts those as confirmed.
 */
inline storeForwardedEntries() {
  prefixLog = PREFIX(C.log, knownLength);
  if
  :: IS_SOURCE_BETTER ->
    endCampaign();
    observeTerm((prefixLog & 3));
    do
    :: !IS_PREFIX(R.log, prefixLog) -> R.log = R.log >> 2
    :: else -> break
    od;
    R.log = (k > LENGTH(R.log) -> PREFIX(prefixLog, k) : R.log)
  :: else
  fi
}

inline writeOwnEntries() {
  R.log = PREFIX(C.log, k); R.counted[c] = k
}

inline commitEntries() {
  countReplicas(replicas[j].counted[c] >= k);
  if
  :: (PREFIX(C.log, k) & 3) == C.term && count >= MAJORITY ->
    C.commitLength = k;
    assert(IS_PREFIX(committedLog, PREFIX(C.log, k)) || IS_PREFIX(PREFIX(C.log, k), committedLog));
    for (j : 0 .. CAMPAIGNS - 1) {
      assert(!campaigns[j].hasWon || campaigns[j].term < C.term ||
             IS_PREFIX(PREFIX(C.log, k), campaigns[j].log))
    }
    if
    :: k > LENGTH(committedLog) -> committedLog = PREFIX(C.log, k); commitTerm = C.term
    :: else
    fi
  :: else
  fi
}

/* Faults. */

inline restartReplica() {
  endCampaign();
  clearAdmissions();
  restartCount++;
  R.floor = 0;
  R.isVoteSpent = 0; /* The vote is not on disk. */
#ifdef BUG_NO_GATE
  R.gate = RESTRICTED
#else
  R.gate = CLOSED
#endif
}

/* The old disk holds k entries of the log of a leader of an earlier or the same term. */
inline restartOnOldDisk() {
  countReplicas(replicas[j].isDamaged && j != i);
  if
  :: count < REPLICAS - MAJORITY ->
    restartReplica();
    R.isDamaged = 1; R.log = PREFIX(C.log, k); R.term = R.log & 3
  :: else
  fi
}

/* The first rule: a leader commits a marker without the restarted replica. */

inline hearIncarnation() {
  R.counted[c] = 0;
#ifdef BUG_NO_FRESH_MARKER
  R.admission[c] = C.commitLength
#else
  appendEntry();
  R.admission[c] = LENGTH(C.log)
#endif
}

#ifdef BUG_ADMIT_BEFORE_COMMIT
#define IS_MARKER_COMMITTED 1
#else
#define IS_MARKER_COMMITTED (C.commitLength >= R.admission[c])
#endif

inline admitReplica() {
  R.gate = ADMITTED; R.floor = C.term * 8 + R.admission[c];
  clearAdmissions();
  observeTerm(C.term);
  R.isVoteSpent = 1
}

/* The second rule: all replicas report their terms and logs. */

#ifdef BUG_SKIP_ONE_REPORT
#define IS_REPORTING (j == i || j != k)
#else
#define IS_REPORTING 1
#endif

inline collectReports() {
  bestLog = 0;
  for (j : 0 .. REPLICAS - 1) {
    findReportedLog(j);
    if
    :: IS_REPORTING ->
      bestLog = (VERSION(reportedLog) > VERSION(bestLog) -> reportedLog : bestLog);
      R.term = MAX(R.term, replicas[j].term)
    :: else
    fi
  }
  assert(VERSION(bestLog) >= VERSION(committedLog));
  R.gate = RESTRICTED; R.floor = VERSION(bestLog);
#ifndef BUG_VOTE_NOT_SPENT
  R.isVoteSpent = 1;
#endif
  clearAdmissions()
}

inline selectReplica() {
  if
  :: i = 0
  :: i = 1
  :: i = 2
  :: REPLICAS > 3 -> i = 3
  :: REPLICAS > 4 -> i = 4
  fi
}

inline selectCampaign() {
  if
  :: c = 0
  :: campaignCount > 1 -> c = 1
  :: campaignCount > 2 -> c = 2
  fi
}

inline selectCount(target, maximum) {
  if
  :: target = 0
  :: maximum >= 1 -> target = 1
  :: maximum >= 2 -> target = 2
  :: maximum >= 3 -> target = 3
  :: maximum >= 4 -> target = 4
  :: maximum >= 5 -> target = 5
  :: maximum >= 6 -> target = 6
  fi
}

#define STEP(condition, action) d_step { condition -> action; finishStep() }

init {
  d_step {
    C.term = 1; C.isActive = 1; C.hasWon = 1; R.campaign = 1;
    for (j : 0 .. REPLICAS - 1) {
      replicas[j].term = 1; replicas[j].isVoteSpent = 1
    }
    finishStep()
  }
  do
  :: atomic {
      selectReplica();
      if
      :: STEP(R.gate == OPEN && campaignCount < CAMPAIGNS, standForElection())
      :: STEP(restartCount < RESTARTS, restartReplica())
      :: R.gate != OPEN ->
#ifdef BUG_SKIP_ONE_REPORT
        selectCount(k, REPLICAS - 1);
#endif
        STEP(true, collectReports())
      :: selectCampaign();
        if
        :: STEP(!C.hasWon && R.gate != CLOSED && C.term >= R.term, handleVoteRequest())
        :: STEP(!C.hasWon && IS_OWNER, winElection())
        :: STEP(C.hasWon && IS_OWNER && MAY_APPEND, appendEntry())
        :: STEP(C.hasWon && C.isActive && R.gate == CLOSED && R.admission[c] == 0 &&
                MAY_APPEND, hearIncarnation())
        :: STEP(R.gate == CLOSED && R.admission[c] > 0 && IS_MARKER_COMMITTED, admitReplica())
        :: C.hasWon -> selectCount(k, LENGTH(C.log));
          if
          :: STEP(R.gate != CLOSED && C.term >= R.term && !IS_OWNER && k >= R.counted[c],
                  handleAppend())
          :: STEP(IS_OWNER && k > LENGTH(R.log), writeOwnEntries())
#if FORWARDING
          :: R.gate != CLOSED -> selectCount(knownLength, LENGTH(C.log));
            if
            :: STEP(k <= knownLength, storeForwardedEntries())
            :: else -> i = 0; c = 0; k = 0; knownLength = 0
            fi
#endif
          :: STEP(IS_OWNER && k > C.commitLength, commitEntries())
          :: STEP(restartCount < RESTARTS && C.term <= R.term, restartOnOldDisk())
          :: else -> i = 0; c = 0; k = 0
          fi
        :: else -> i = 0; c = 0
        fi
      fi
    }
  od
}
