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
 * As in Suspensions.java, each entry holds the current and the previous set of suspended replicas,
 * a change takes two entries with any others between them, and a replica decides by its log alone.
 * Also checked: the floor that the reports give covers every commit, and a replica that may stand
 * reaches it.
 *
 * Parameters: REPLICAS (3 or 5), CAMPAIGNS (at most 3, the first of which has won term 1),
 * RESTARTS, ENTRIES (at most 6), SUSPENDED (replicas whose suspension is committed at the start),
 * CHANGES (suspensions and resumptions that begin), WRITE_DELAY (1 makes the leader's write a
 * separate step), PROVISIONAL (1 if suspensions are provisional at the start), TOGGLES (changes of
 * that flag that begin), DECLARE_LOST (1 allows declarations of loss) and FORWARDING (1 lets replicas
 * copy better logs without a leader). FIRST_ENTRIES lowers ENTRIES for the first campaign. A BUG_
 * macro plants a bug.
 *
 * A replica that is declared lost may return on its disk at any time. It counts as damaged only
 * during a step in which a gate does without its report.
 */

#ifndef FIRST_ENTRIES
#define FIRST_ENTRIES ENTRIES
#endif
#ifndef SUSPENDED
#define SUSPENDED 0
#endif
#ifndef CHANGES
#define CHANGES 0
#endif
#ifndef WRITE_DELAY
#define WRITE_DELAY 0
#endif
#ifndef PROVISIONAL
#define PROVISIONAL 0
#endif
#ifndef TOGGLES
#define TOGGLES 0
#endif
#ifndef DECLARE_LOST
#define DECLARE_LOST 0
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

/* One replica at a time holds declarations of loss for its elections and resumptions. */
#define DECLARER 1
#define LOST 2

/* Whatever refers to a replica is stored in it, so that sorting the array removes symmetry. */
typedef Replica {
  byte term;
  short log;
  byte isVoteSpent;
  byte gate;
  byte floor;
  byte isDamaged;
  byte declaration; /* DECLARER, LOST or 0 */
  byte current[CAMPAIGNS + 1]; /* by term, bit n: in that set of the entry that ends length n */
  byte previous[CAMPAIGNS + 1];
  byte campaign;            /* 1 + the campaign that it runs, or 0 */
  byte counted[CAMPAIGNS];  /* the candidate has its vote, or the length that the leader counts */
  byte admission[CAMPAIGNS] /* the marker appended after the leader heard this incarnation */
}

typedef Campaign {
  byte term;
  short log;
  byte isActive;
  byte hasWon;
  byte commitLength;
  byte firstCommitLength; /* a lower bound of the commit length that an admission carries */
  byte changeLength /* up to the term's first entry, or the last that changed a set */
}

Replica replicas[REPLICAS];
Campaign campaigns[CAMPAIGNS];
byte campaignCount = 1;
byte restartCount;
byte changeCount;
byte toggleCount;
byte currentFlags[CAMPAIGNS + 1]; /* the provisional flag, stored like a replica's membership */
byte previousFlags[CAMPAIGNS + 1];
short committedLog;
byte commitTerm; /* the term in which committedLog was reached */

/*
 * By term and length, a lower bound of the commit length in an entry's header: that of the last
 * entry that began a suspension.
 */
byte headerCommits[(CAMPAIGNS + 1) * (ENTRIES + 1)];
#define HEADER_COMMIT(log) headerCommits[((log) & 3) * (ENTRIES + 1) + LENGTH(log)]

/* The replica, campaign and entry counts of the current step; zero between steps. */
byte i, c, k, knownLength;
hidden byte j, count, excludedSet, isPermitted, isQuorum, isSubstitutedQuorum, hasVoter;
hidden short bestLog, reportedLog, electableLog, prefixLog;

#define R replicas[i]
#define C campaigns[c]
#define IS_OWNER (R.campaign == c + 1)
#define MAY_APPEND (LENGTH(C.log) < (c == 0 -> FIRST_ENTRIES : ENTRIES))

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

#define IN_CURRENT(index, log) ((replicas[index].current[(log) & 3] >> LENGTH(log)) & 1)
#define IN_PREVIOUS(index, log) ((replicas[index].previous[(log) & 3] >> LENGTH(log)) & 1)
#define IS_EXCLUDED(index, log) (IN_CURRENT(index, log) | IN_PREVIOUS(index, log))
#define HAS_FLAG(flags, log) ((flags[(log) & 3] >> LENGTH(log)) & 1)
#define MAY_BE_PROVISIONAL(log) (HAS_FLAG(currentFlags, log) | HAS_FLAG(previousFlags, log))

#if defined(BUG_SUBSTITUTE_ALWAYS)
#define IS_PROVISIONAL(log) 1
#elif defined(BUG_SUBSTITUTE_BEFORE_COMMIT)
#define IS_PROVISIONAL(log) MAY_BE_PROVISIONAL(log)
#else
#define IS_PROVISIONAL(log) (HAS_FLAG(currentFlags, log) & HAS_FLAG(previousFlags, log))
#endif

#if defined(BUG_COUNT_SUSPENDED)
#define IS_UNCOUNTED(log) 0
#elif defined(BUG_RESUME_BEFORE_COMMIT)
#define IS_UNCOUNTED(log) IN_CURRENT(j, log)
#else
#define IS_UNCOUNTED(log) IS_EXCLUDED(j, log)
#endif

#define IS_FLAG_CHANGING (HAS_FLAG(currentFlags, C.log) != HAS_FLAG(previousFlags, C.log))

/* The replicas that the campaign's last entry, or the last of entries, excludes. */
inline findExcludedSet(entries) {
  excludedSet = 0;
  for (j : 0 .. REPLICAS - 1) {
    excludedSet = excludedSet | ((IS_UNCOUNTED(C.log) | IS_UNCOUNTED(entries)) << j)
  }
}

inline checkQuorum(isMember) {
  countReplicas(!((excludedSet >> j) & 1) && (isMember));
  isQuorum = count >= MAJORITY
}

/* Checks for a majority that has every replica that is neither excluded nor declared lost. */
inline checkSubstitutedQuorum(isMember) {
  findExcludedSet(C.log);
  countReplicas(replicas[j].campaign == c + 1 && replicas[j].declaration == DECLARER);
  isPermitted = count > 0 && IS_PROVISIONAL(C.log);
  countReplicas(!(isMember) && !((excludedSet >> j) & 1) && replicas[j].declaration != LOST);
  isPermitted = isPermitted && count == 0;
  countReplicas(isMember);
  isSubstitutedQuorum = isPermitted && count >= MAJORITY
}

inline clearDeclarations() {
  isPermitted = R.declaration == DECLARER;
  for (j : 0 .. REPLICAS - 1) {
    replicas[j].declaration = (isPermitted -> 0 : replicas[j].declaration)
  }
}

/*
 * The part of a replica's log that can be committed with its confirmation. If the log excludes the
 * replica, that is the part that it knows to be committed: by the header, or up to knownLength.
 */
inline findReportedLog(index) {
  reportedLog = replicas[index].log;
  if
#ifndef BUG_LEADER_REPORTS_DURABLE
  :: replicas[index].campaign > 0 -> reportedLog = campaigns[replicas[index].campaign - 1].log
#endif
  :: replicas[index].campaign == 0 && IS_EXCLUDED(index, reportedLog) ->
    count = HEADER_COMMIT(reportedLog);
    do
    :: LENGTH(reportedLog) > count &&
       (LENGTH(reportedLog) > knownLength || !IS_PREFIX(reportedLog, committedLog)) ->
      reportedLog = reportedLog >> 2
    :: else -> break
    od
  :: else
  fi;
  count = 0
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
  prefixLog = C.log;
  C.log = C.log * 4 + C.term;
  HEADER_COMMIT(C.log) = HEADER_COMMIT(prefixLog);
  currentFlags[C.term] = currentFlags[C.term] | (HAS_FLAG(currentFlags, prefixLog) << LENGTH(C.log));
  previousFlags[C.term] =
    previousFlags[C.term] | (HAS_FLAG(previousFlags, prefixLog) << LENGTH(C.log));
  for (j : 0 .. REPLICAS - 1) {
    replicas[j].current[C.term] =
      replicas[j].current[C.term] | (IN_CURRENT(j, prefixLog) << LENGTH(C.log));
    replicas[j].previous[C.term] =
      replicas[j].previous[C.term] | (IN_PREVIOUS(j, prefixLog) << LENGTH(C.log));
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

#ifdef BUG_SUSPENDED_STANDS
#define MAY_STAND 1
#else
#define MAY_STAND (!IS_EXCLUDED(i, R.log))
#endif

inline standForElection() {
  if
  :: MAY_STAND ->
    endCampaign();
    c = campaignCount; campaignCount++;
    R.term++; R.isVoteSpent = 1; R.campaign = c + 1; R.counted[c] = 1;
    C.term = R.term; C.log = R.log; C.isActive = 1; C.changeLength = LENGTH(C.log) + 1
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
  findReportedLog(i);
  if
  :: !R.isVoteSpent && VERSION(C.log) >= VERSION(reportedLog) && MAY_VOTE ->
    R.isVoteSpent = 1; R.counted[c] = C.isActive
  :: else
  fi
}

inline winElection() {
  checkSubstitutedQuorum(replicas[j].counted[c]);
  checkQuorum(replicas[j].counted[c]);
  if
  :: isQuorum || isSubstitutedQuorum ->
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
  clearDeclarations();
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
#ifdef BUG_COUNT_BEFORE_RESUMPTION
  prefixLog = C.log;
#else
  prefixLog = PREFIX(C.log, k);
#endif
  findExcludedSet(prefixLog);
  checkQuorum(replicas[j].counted[c] >= k);
  if
  :: (PREFIX(C.log, k) & 3) == C.term && isQuorum ->
    C.commitLength = k;
#if DECLARE_LOST && !defined(BUG_ADMIT_AT_MARKER)
    C.firstCommitLength = (C.firstCommitLength > 0 -> C.firstCommitLength : k);
#endif
    clearDeclarations();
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
 * Appends the next entry that suspends or resumes the replica; the previous one is committed.
 * Before a suspension, a majority of the others must have confirmed every commit.
 */
inline changeSuspension() {
  findExcludedSet(C.log);
  excludedSet = excludedSet | (1 << i);
  checkQuorum(j != i && replicas[j].counted[c] >= C.commitLength);
#ifdef BUG_SUSPEND_NEEDED_REPLICA
  isQuorum = 1;
#endif
  countReplicas(IN_CURRENT(j, C.log) != IN_PREVIOUS(j, C.log));
  isPermitted = count == 0 && !IS_FLAG_CHANGING && !IS_OWNER && (IN_CURRENT(i, C.log) || isQuorum);
  countReplicas(IN_CURRENT(j, C.log) || j == i);
  if
  :: IN_CURRENT(i, C.log) != IN_PREVIOUS(i, C.log) ->
    appendEntry();
    C.changeLength = LENGTH(C.log);
    R.previous[C.term] = R.previous[C.term] ^ (1 << LENGTH(C.log))
  :: isPermitted && count < MAJORITY && changeCount < CHANGES ->
    changeCount++;
    appendEntry();
    C.changeLength = LENGTH(C.log);
    R.current[C.term] = R.current[C.term] ^ (1 << LENGTH(C.log));
    HEADER_COMMIT(C.log) = (IN_CURRENT(i, C.log) -> C.commitLength : HEADER_COMMIT(C.log))
  :: else
  fi
}

/* Completes a change or begins a resumption, once a substituted quorum has the previous entry. */
inline resumeSubstitute() {
  checkSubstitutedQuorum(replicas[j].counted[c] >= C.changeLength);
  if
  :: isSubstitutedQuorum && IS_EXCLUDED(i, C.log) -> changeSuspension()
  :: else
  fi
}

inline toggleProvisional() {
  countReplicas(IN_CURRENT(j, C.log) != IN_PREVIOUS(j, C.log));
  if
  :: IS_FLAG_CHANGING ->
    appendEntry();
    C.changeLength = LENGTH(C.log);
    previousFlags[C.term] = previousFlags[C.term] ^ (1 << LENGTH(C.log))
  :: !IS_FLAG_CHANGING && count == 0 && toggleCount < TOGGLES ->
    toggleCount++;
    appendEntry();
    C.changeLength = LENGTH(C.log);
    currentFlags[C.term] = currentFlags[C.term] ^ (1 << LENGTH(C.log))
  :: else
  fi
}

/* Faults. */

/* The operator tells the replica that the process of replica k has ended. */
inline declareLost() {
  countReplicas(replicas[j].declaration == DECLARER && j != i);
  if
  :: count == 0 && k != i && replicas[k].gate == CLOSED ->
    R.declaration = DECLARER; replicas[k].declaration = LOST;
    for (j : 0 .. CAMPAIGNS - 1) {
      replicas[k].admission[j] = 0
    }
  :: else
  fi
}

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
  R.gate = ADMITTED; R.floor = C.term * 8 + MAX(R.admission[c], C.firstCommitLength);
  clearAdmissions();
  observeTerm(C.term);
  R.isVoteSpent = 1
}

/* The second rule: all replicas report their terms and logs, except those in the bit set k. */

#define IS_REPORTING (!((k >> j) & 1))

#if defined(BUG_SKIP_ONE_REPORT)
#define MAY_SKIP (k == 1 << j)
#elif defined(BUG_SKIP_BEFORE_COMMIT)
#define MAY_SKIP IN_CURRENT(j, bestLog)
#elif defined(BUG_SKIP_AFTER_RESUME)
#define MAY_SKIP IN_PREVIOUS(j, bestLog)
#elif defined(BUG_SKIP_BY_OWN_LOG)
#define MAY_SKIP (IN_CURRENT(j, R.log) && IN_PREVIOUS(j, R.log))
#else
#define MAY_SKIP (IN_CURRENT(j, bestLog) && IN_PREVIOUS(j, bestLog))
#endif

#ifdef BUG_IGNORE_SUSPENDED_LOG
#define IS_COMPARED (IS_REPORTING && !IS_EXCLUDED(j, replicas[j].log))
#else
#define IS_COMPARED IS_REPORTING
#endif

#ifdef BUG_SKIP_WITHOUT_VOTER
#define IS_SUSPENSION_TRUSTED 1
#else
#define IS_SUSPENSION_TRUSTED (hasVoter || !MAY_BE_PROVISIONAL(bestLog))
#endif

#define IS_MISSING (!IS_REPORTING && !(j != i && MAY_SKIP && IS_SUSPENSION_TRUSTED))

/* A replica that holds a declaration was running before the lost one started again. */
#define MAY_BE_LOST \
  (DECLARE_LOST && j != i && replicas[j].gate == CLOSED && \
   !(replicas[j].declaration == DECLARER && R.declaration == LOST))

inline collectReports() {
  bestLog = 0; electableLog = 0;
  for (j : 0 .. REPLICAS - 1) {
    findReportedLog(j);
    bestLog = (IS_COMPARED && VERSION(reportedLog) > VERSION(bestLog) -> reportedLog : bestLog);
    if
    :: IS_REPORTING && !IS_EXCLUDED(j, replicas[j].log) &&
       VERSION(reportedLog) > VERSION(electableLog) -> electableLog = reportedLog
    :: else
    fi
  }
  countReplicas(IS_REPORTING && replicas[j].gate == OPEN && !IS_EXCLUDED(j, bestLog));
  hasVoter = count > 0;
  countReplicas(IS_MISSING && !MAY_BE_LOST);
  isPermitted = count == 0;
  countReplicas(IS_MISSING || replicas[j].isDamaged);
  isPermitted = isPermitted && count < MAJORITY;
  if
  :: isPermitted ->
    assert(VERSION(bestLog) >= VERSION(committedLog));
#ifndef SAFETY_ONLY
    assert(VERSION(electableLog) >= VERSION(bestLog));
#endif
    R.gate = RESTRICTED; R.floor = VERSION(bestLog);
    for (j : 0 .. REPLICAS - 1) {
      if
      :: IS_REPORTING ->
#ifndef BUG_KEEP_DECLARATION
        R.declaration = (j != i && replicas[j].declaration == DECLARER -> 0 : R.declaration);
#endif
        R.term = MAX(R.term, replicas[j].term)
      :: else
      fi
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
    currentFlags[0] = PROVISIONAL; previousFlags[0] = PROVISIONAL;
    for (j : 0 .. REPLICAS - 1) {
      replicas[j].term = 1; replicas[j].isVoteSpent = 1;
      replicas[j].current[0] = (j >= REPLICAS - SUSPENDED);
      replicas[j].previous[0] = replicas[j].current[0]
    }
    finishStep()
  }
  do
  :: atomic {
      selectReplica();
      if
      :: STEP(R.gate == OPEN && campaignCount < CAMPAIGNS, standForElection())
      :: STEP(restartCount < RESTARTS, restartReplica())
#if DECLARE_LOST
      :: selectCount(k, REPLICAS - 1); STEP(true, declareLost())
#endif
      :: R.gate != OPEN ->
#if SUSPENDED + CHANGES > 0
        selectCount(knownLength, LENGTH(committedLog));
#endif
#if SUSPENDED + CHANGES + DECLARE_LOST > 0 || defined(BUG_SKIP_ONE_REPORT)
        selectSkippedReplica();
#endif
#if SUSPENDED + CHANGES > 1 && REPLICAS > 3
        selectSkippedReplica();
#endif
#if DECLARE_LOST && REPLICAS > 3
        selectSkippedReplica();
#endif
        STEP(true, collectReports())
      :: selectCampaign();
        if
        :: STEP(!C.hasWon && R.gate != CLOSED && C.term >= R.term, handleVoteRequest())
        :: STEP(!C.hasWon && IS_OWNER, winElection())
        :: STEP(C.hasWon && IS_OWNER && MAY_APPEND, appendEntry())
        :: STEP(C.hasWon && C.isActive && CHANGES > 0 && C.commitLength >= C.changeLength &&
                MAY_APPEND, changeSuspension())
#if DECLARE_LOST
        :: STEP(C.hasWon && C.isActive && MAY_APPEND &&
                (C.log & 3) == C.term, resumeSubstitute())
#endif
#if TOGGLES
        :: STEP(C.hasWon && IS_OWNER && C.commitLength >= C.changeLength &&
                MAY_APPEND, toggleProvisional())
#endif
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
