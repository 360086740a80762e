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
 * So are snapshots, and the delay between an append and its write. The two rounds of reports are
 * one step, taken at the instant between them; report-rounds.pml checks that this is sound.
 *
 * Each entry names the suspended replicas. Here a replica knows at once that an entry of its log is
 * committed. Suspensions.java learns that from a later record, so it counts fewer replicas and
 * requires more reports than the model does, which only removes behaviours.
 *
 * Parameters: REPLICAS (3 or 5), CAMPAIGNS (at most 3, the first of which has won term 1),
 * RESTARTS, ENTRIES (at most 3), SUSPENDED (replicas whose suspension is committed at the start)
 * and CHANGES (entries that suspend or resume a replica). A BUG_ macro plants a bug.
 */

#ifndef SUSPENDED
#define SUSPENDED 0
#endif
#ifndef CHANGES
#define CHANGES 0
#endif

#define MAJORITY (REPLICAS / 2 + 1)

/* A log is the terms of its entries as base-4 digits, the last entry lowest. */
#define LENGTH(log) ((log) >= 16 -> 3 : ((log) >= 4 -> 2 : ((log) >= 1 -> 1 : 0)))
#define PREFIX(log, count) ((log) >> (2 * (LENGTH(log) - (count))))
#define IS_PREFIX(a, b) (LENGTH(a) <= LENGTH(b) && PREFIX(b, LENGTH(a)) == (a))
#define VERSION(log) (((log) & 3) * 4 + LENGTH(log))
#define MAX(a, b) ((a) > (b) -> (a) : (b))

#define OPEN 0
#define CLOSED 1
#define ADMITTED 2
#define RESTRICTED 3

/* Whatever refers to a replica is stored in it, so that sorting the array removes symmetry. */
typedef Replica {
  byte term;
  byte log;
  byte isVoteSpent;
  byte gate;
  byte floor;
  byte isDamaged;
  byte suspensions[CAMPAIGNS + 1]; /* by term, bit n: the entry that ends a log of length n */
  byte campaign;            /* 1 + the campaign that it runs, or 0 */
  byte counted[CAMPAIGNS];  /* the candidate has its vote, or the length that the leader counts */
  byte admission[CAMPAIGNS] /* the marker appended after the leader heard this incarnation */
}

typedef Campaign {
  byte term;
  byte log;
  byte isActive;
  byte hasWon;
  byte commitLength
}

Replica replicas[REPLICAS];
Campaign campaigns[CAMPAIGNS];
byte campaignCount = 1;
byte restartCount;
byte changeCount;
byte committedLog;
byte commitTerm; /* the term in which committedLog was reached */

/* The replica, campaign and entry count of the current step; zero between steps. */
byte i, c, k;
hidden byte j, m, n, count, bestLog, inAny, inAll, isPermitted;

#define R replicas[i]
#define C campaigns[c]
#define IS_OWNER (R.campaign == c + 1)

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

#define IS_SUSPENDED(index, log) ((replicas[index].suspensions[(log) & 3] >> LENGTH(log)) & 1)

/* The replicas that any, and that all, entries from the last committed one on suspend. */
inline findSuspensions(entries) {
  inAny = 0; inAll = 255; n = entries;
  do
  :: for (j : 0 .. REPLICAS - 1) {
      inAny = inAny | (IS_SUSPENDED(j, n) << j);
      inAll = inAll & ~((1 - IS_SUSPENDED(j, n)) << j)
    }
    if
    :: IS_PREFIX(n, committedLog) -> break
    :: else -> n = n >> 2
    fi
  od;
  inAll = inAll & inAny
}

#if defined(BUG_COUNT_SUSPENDED)
#define IS_COUNTED 1
#elif defined(BUG_RESUME_BEFORE_COMMIT)
#define IS_COUNTED (!IS_SUSPENDED(j, C.log))
#else
#define IS_COUNTED (!((inAny >> j) & 1))
#endif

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
    replicas[j].suspensions[C.term] =
      replicas[j].suspensions[C.term] | (IS_SUSPENDED(j, C.log >> 2) << LENGTH(C.log));
    if
    :: replicas[j].campaign == c + 1 ->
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
  i = 0; c = 0; k = 0;
  c_code {
    replicaSize = sizeof(now.replicas[0]);
    qsort(now.replicas, REPLICAS, replicaSize, compareReplicas);
  }
}

/* Raft. */

#ifdef BUG_SUSPENDED_STANDS
#define MAY_STAND 1
#else
#define MAY_STAND (!((inAny >> i) & 1))
#endif

inline standForElection() {
  findSuspensions(R.log);
  if
  :: MAY_STAND ->
    endCampaign();
    c = campaignCount; campaignCount++;
    R.term++; R.isVoteSpent = 1; R.campaign = c + 1; R.counted[c] = 1;
    C.term = R.term; C.log = R.log; C.isActive = 1
  :: else
  fi
}

#ifdef BUG_VOTE_BELOW_FLOOR
#define MAY_VOTE 1
#else
#define MAY_VOTE (R.gate == OPEN || (R.gate == RESTRICTED && VERSION(C.log) >= R.floor))
#endif

inline handleVoteRequest() {
  observeTerm(C.term);
  if
  :: !R.isVoteSpent && VERSION(C.log) >= VERSION(R.log) && MAY_VOTE ->
    R.isVoteSpent = 1; R.counted[c] = C.isActive
  :: else
  fi
}

inline winElection() {
  findSuspensions(C.log);
  countReplicas(replicas[j].counted[c] && IS_COUNTED);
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

inline commitEntries() {
  findSuspensions(C.log);
  countReplicas(replicas[j].counted[c] >= k && IS_COUNTED);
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

/*
 * Suspends or resumes the replica, once the previous change is committed. Before a suspension, a
 * majority of the others must have confirmed an entry of this term, and all committed ones.
 */
inline changeSuspension() {
  findSuspensions(C.log);
  countReplicas(j != i && IS_COUNTED && replicas[j].counted[c] >= C.commitLength &&
                (PREFIX(C.log, replicas[j].counted[c]) & 3) == C.term);
#ifdef BUG_SUSPEND_NEEDED_REPLICA
  count = MAJORITY;
#endif
  isPermitted = IS_SUSPENDED(i, C.log) || count >= MAJORITY;
  countReplicas(IS_SUSPENDED(j, C.log) || j == i);
  if
  :: inAny == inAll && count < MAJORITY && !IS_OWNER && isPermitted ->
    changeCount++;
    appendEntry();
    R.suspensions[C.term] = R.suspensions[C.term] ^ (1 << LENGTH(C.log))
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
  R.gate = ADMITTED; R.floor = C.term * 4 + R.admission[c];
  clearAdmissions();
  observeTerm(C.term);
  R.isVoteSpent = 1
}

/* The second rule: all replicas report their terms and logs, except those in the bit set k. */

#define IS_REPORTING (!((k >> j) & 1))

#if defined(BUG_SKIP_ONE_REPORT)
#define MAY_SKIP (k == 1 << j)
#elif defined(BUG_SKIP_BEFORE_COMMIT)
#define MAY_SKIP IS_SUSPENDED(j, bestLog)
#elif defined(BUG_SKIP_AFTER_RESUME)
#define MAY_SKIP (((inAll >> j) & 1) || IS_SUSPENDED(j, 0))
#else
#define MAY_SKIP ((inAll >> j) & 1)
#endif

inline collectReports() {
  bestLog = 0;
  for (m : 0 .. REPLICAS - 1) {
    /* A log that excludes its own replica cannot be elected, so it is not the floor. */
    findSuspensions(replicas[m].log);
    inAny = inAny | (IS_SUSPENDED(m, replicas[m].log >> 2) << m);
    if
    :: !(((k | inAny) >> m) & 1) && VERSION(replicas[m].log) > VERSION(bestLog) ->
      bestLog = replicas[m].log
    :: else
    fi
  }
#ifdef BUG_SKIP_BY_OWN_LOG
  findSuspensions(R.log);
#else
  findSuspensions(bestLog);
#endif
  isPermitted = 1;
  for (j : 0 .. REPLICAS - 1) {
    isPermitted = isPermitted && (IS_REPORTING || (j != i && MAY_SKIP))
  }
  if
  :: isPermitted ->
    R.gate = RESTRICTED; R.floor = VERSION(bestLog);
    for (j : 0 .. REPLICAS - 1) {
      R.term = (IS_REPORTING -> MAX(R.term, replicas[j].term) : R.term)
    }
#ifndef BUG_VOTE_NOT_SPENT
    R.isVoteSpent = 1;
#endif
    clearAdmissions()
  :: else
  fi
}

inline selectSkippedReplica() {
  if
  :: skip
  :: k = k | 1
  :: k = k | 2
  :: k = k | 4
  :: REPLICAS > 3 -> k = k | 8
  :: REPLICAS > 4 -> k = k | 16
  fi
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

inline selectCount(maximum) {
  if
  :: k = 0
  :: maximum >= 1 -> k = 1
  :: maximum >= 2 -> k = 2
  :: maximum >= 3 -> k = 3
  fi
}

#define STEP(condition, action) d_step { condition -> action; finishStep() }

init {
  d_step {
    C.term = 1; C.isActive = 1; C.hasWon = 1; R.campaign = 1;
    for (j : 0 .. REPLICAS - 1) {
      replicas[j].term = 1; replicas[j].isVoteSpent = 1;
      replicas[j].suspensions[0] = (j >= REPLICAS - SUSPENDED)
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
#if SUSPENDED + CHANGES > 0 || defined(BUG_SKIP_ONE_REPORT)
        selectSkippedReplica();
#endif
#if SUSPENDED + CHANGES > 1 && REPLICAS > 3
        selectSkippedReplica();
#endif
        STEP(true, collectReports())
      :: selectCampaign();
        if
        :: STEP(!C.hasWon && R.gate != CLOSED && C.term >= R.term, handleVoteRequest())
        :: STEP(!C.hasWon && IS_OWNER, winElection())
        :: STEP(C.hasWon && IS_OWNER && LENGTH(C.log) < ENTRIES, appendEntry())
        :: STEP(C.hasWon && C.isActive && changeCount < CHANGES && LENGTH(C.log) < ENTRIES,
                changeSuspension())
        :: STEP(C.hasWon && C.isActive && R.gate == CLOSED && R.admission[c] == 0 &&
                LENGTH(C.log) < ENTRIES, hearIncarnation())
        :: STEP(R.gate == CLOSED && R.admission[c] > 0 && IS_MARKER_COMMITTED, admitReplica())
        :: C.hasWon -> selectCount(LENGTH(C.log));
          if
          :: STEP(R.gate != CLOSED && C.term >= R.term && !IS_OWNER && k >= R.counted[c],
                  handleAppend())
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
