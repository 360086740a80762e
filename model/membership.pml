/*
 * Raft with joint consensus and the recovery gate. model/check runs it.
 * ModelBugTest plants its bugs in the code.
 *
 * A voter set has its own quorum size, 2 or 3, so a demotion does not reduce the quorum. A process
 * outside the voter sets is a demoted replica, a learner or a removed member. A change takes a
 * joint entry and, once that is committed, a final entry. The target is any valid voter set that
 * contains the leader. Only a voter of both sets of its last entry may stand for election.
 *
 * Checked: a term has one leader, a leader holds every commit of an earlier term, commits do not
 * conflict, and a floor from reports is at least the last commit.
 *
 * Any process may restart on its own disk, or on any prefix of a leader's log, the empty one
 * included. Such a disk is damaged until its gate opens. The fault bound: every voter set that was
 * ever appended has fewer damaged disks than its quorum size, unless one of its voters has a higher
 * minimumNumber, which is stored outside the data disk.
 *
 * As in recovery-gate.pml, there are no message queues: a campaign can reach any process at any
 * later time, and keeps the votes and confirmations that their senders have lost. The two rounds
 * of reports are one step, except in membership-rounds.pml. A campaign wins and commits as soon as
 * it has a quorum.
 *
 * Parameters: PROCESSES (3 to 6), VOTERS and QUORUM (at the start), CAMPAIGNS (the first has won
 * term 1), RESTARTS, ENTRIES (at most 9), CHANGES, FENCES (increases of a minimumNumber) and
 * COLLECTIONS (pairs of report rounds that take several steps).
 * FIRST_CHANGE names a change whose joint entry the first leader has appended at the start; CHANGES
 * does not count it. Each of these is 0 or 1: RESIZING (a change may alter the quorum size),
 * FORWARDING (logs are copied without a leader) and WRITE_DELAY (the leader's write is a separate
 * step). FAULTS_FROM_NUMBER defers restarts and elections until that configuration number is
 * committed. A BUG_ macro plants a bug.
 * TRACE disables the symmetry reduction, so that spin -t can print a counterexample.
 */

#ifndef VOTERS
#define VOTERS 3
#endif
#ifndef QUORUM
#define QUORUM (VOTERS / 2 + 1)
#endif
#ifndef RESIZING
#define RESIZING 0
#endif
#ifndef CHANGES
#define CHANGES 0
#endif
#ifndef FAULTS_FROM_NUMBER
#define FAULTS_FROM_NUMBER 0
#endif
#ifndef COLLECTIONS
#define COLLECTIONS 0
#endif
#ifndef WRITE_DELAY
#define WRITE_DELAY 0
#endif
#ifdef BUG_SINGLE_ENTRY_BEFORE_OWN_COMMIT
#define BUG_SINGLE_ENTRY
#endif

#define MAX(a, b) ((a) > (b) -> (a) : (b))

/* A log is identified by its version: the last term and the length, in Raft's order. */
#define STRIDE (ENTRIES + 1)
#define VERSION_COUNT ((CAMPAIGNS + 1) * STRIDE)
#define TERM(log) ((log) / STRIDE)
#define LENGTH(log) ((log) % STRIDE)
#define PREFIX(log, length) prefixes[(log) - LENGTH(log) + (length)]
#define IS_PREFIX(a, b) (LENGTH(a) <= LENGTH(b) && PREFIX(b, LENGTH(a)) == (a))

/* A set has one bit for each process. In a voter set, LARGE_QUORUM selects a quorum size of 3. */
#define LARGE_QUORUM 64
#define MEMBERS(set) ((set) & 63)
#define CONTAINS(set, index) (((set) >> (index)) & 1)
#define SIZE(set) \
  (CONTAINS(set, 0) + CONTAINS(set, 1) + CONTAINS(set, 2) + \
   CONTAINS(set, 3) + CONTAINS(set, 4) + CONTAINS(set, 5))
#define QUORUM_SIZE(voters) (2 + (voters) / LARGE_QUORUM)
#define HAS_QUORUM(set, voters) (SIZE((set) & (voters)) >= QUORUM_SIZE(voters))
#define IS_JOINT(log) (oldVoters[log] != newVoters[log])

/* Values of FIRST_CHANGE. Process 0 leads. */
#define REPLACE_ONE_OF_THREE 11
#define REPLACE_LEADER 14 /* breaks the rules; for BUG_LEADER_REMOVES_ITSELF */
#define GROW_TO_FIVE (31 + LARGE_QUORUM)
#define SHRINK_TO_THREE 7
#define FOUR_VOTERS_OF_FIVE (15 + LARGE_QUORUM)

#define OPEN 0
#define CLOSED 1
#define ADMITTED 2
#define RESTRICTED 3

typedef Replica {
  byte term;
  byte log;
  byte isVoteSpent;
  byte gate;
  byte floor;
  byte isDamaged;
  byte minimumNumber;       /* the lowest configuration number that its report permits */
  byte round;               /* its part in the current rounds of reports */
  byte campaign;            /* 1 + the campaign that it runs, or 0 */
  byte counted[CAMPAIGNS];  /* the candidate has its vote, or the length that the leader counts */
  byte admission[CAMPAIGNS] /* the marker appended after the leader heard this incarnation */
}

typedef Campaign {
  byte term;
  byte log;
  byte isActive;
  byte hasWon;
  byte commitLength;
  byte changeLength /* must be committed before the next configuration entry */
}

Replica replicas[PROCESSES];
Campaign campaigns[CAMPAIGNS];
byte campaignCount = 1;
byte restartCount;
byte changeCount;
byte fenceCount;
byte committedLog;

/* The current rounds of reports, and the maxima of the second. */
byte isCollecting, collectionCount, firstRoundCommit, roundLog, roundTerm, roundMinimumNumber;

/* Indexed by version. */
byte prefixes[VERSION_COUNT];
byte oldVoters[VERSION_COUNT];
byte newVoters[VERSION_COUNT];
byte configurationNumbers[VERSION_COUNT];

/* The arguments of the current step; zero between steps. */
byte replicaIndex, campaignIndex, entryCount, sourceLength, selectedSet;
hidden byte j, version, processSet, isPermitted, bestLog, otherLog;

#define R replicas[replicaIndex]
#define C campaigns[campaignIndex]
#define OWN_CAMPAIGN campaigns[R.campaign - 1]
#define IS_OWNER (R.campaign == campaignIndex + 1)
#define MAY_APPEND (C.hasWon && C.isActive && LENGTH(C.log) < ENTRIES)

/* The rules, and their planted bugs. */

#if defined(BUG_NEW_VOTER_STANDS)
#define CANDIDATES(log) newVoters[log]
#elif defined(BUG_OLD_VOTER_STANDS)
#define CANDIDATES(log) oldVoters[log]
#else
#define CANDIDATES(log) (oldVoters[log] & newVoters[log])
#endif

#if defined(BUG_NEW_QUORUM_ONLY)
#define HAS_JOINT_QUORUM(set, log) HAS_QUORUM(set, newVoters[log])
#elif defined(BUG_OLD_QUORUM_ONLY)
#define HAS_JOINT_QUORUM(set, log) HAS_QUORUM(set, oldVoters[log])
#elif defined(BUG_LEARNER_COUNTS)
#define HAS_JOINT_QUORUM(set, log) (SIZE(set) >= QUORUM_SIZE(newVoters[log]))
#else
#define HAS_JOINT_QUORUM(set, log) \
  (HAS_QUORUM(set, oldVoters[log]) && HAS_QUORUM(set, newVoters[log]))
#endif

#if defined(BUG_GATE_USES_OWN_LOG)
#define REQUIRED_REPORTERS (oldVoters[R.log] | newVoters[R.log])
#elif defined(BUG_GATE_SKIPS_OLD_VOTERS)
#define REQUIRED_REPORTERS newVoters[bestLog]
#elif defined(BUG_GATE_SKIPS_NEW_VOTERS)
#define REQUIRED_REPORTERS oldVoters[bestLog]
#else
#define REQUIRED_REPORTERS (oldVoters[bestLog] | newVoters[bestLog])
#endif

#if defined(BUG_FINAL_BEFORE_COMMIT)
#define MAY_CHANGE (IS_JOINT(C.log) || C.commitLength >= C.changeLength)
#elif defined(BUG_SINGLE_ENTRY_BEFORE_OWN_COMMIT)
#define MAY_CHANGE (configurationNumbers[C.log] == 0 || C.commitLength >= C.changeLength)
#else
#define MAY_CHANGE (C.commitLength >= C.changeLength)
#endif

#if defined(BUG_LEADER_REMOVES_ITSELF)
#define IS_PERMITTED_TARGET(set) 1
#elif defined(BUG_SINGLE_ENTRY)
#define IS_PERMITTED_TARGET(set) \
  (CONTAINS(set, replicaIndex) && SIZE((set) ^ newVoters[C.log]) == 1 && \
   QUORUM_SIZE(set) == SIZE(set) / 2 + 1)
#else
#define IS_PERMITTED_TARGET(set) CONTAINS(set, replicaIndex)
#endif

#define IS_VALID_TARGET(set) \
  ((set) != newVoters[C.log] && IS_PERMITTED_TARGET(set) && \
   SIZE(set) >= QUORUM_SIZE(set) && SIZE(set) < 2 * QUORUM_SIZE(set))

#ifdef BUG_ADMIT_BEFORE_COMMIT
#define IS_MARKER_COMMITTED 1
#else
#define IS_MARKER_COMMITTED (C.commitLength >= R.admission[campaignIndex])
#endif

/* The quorum of five replicas falls to 2, but two disks may still be damaged. */
#ifdef BUG_DEMOTION_REDUCES_QUORUM
#define DAMAGE_LIMIT(voters) (QUORUM - 1)
#else
#define DAMAGE_LIMIT(voters) (QUORUM_SIZE(voters) - 1)
#endif

/* A voter set leaves the fault bound as soon as its successor is committed. */
#ifdef BUG_NO_FENCE
#define IS_FENCED(index, log) \
  (!IS_JOINT(committedLog) && configurationNumbers[committedLog] > configurationNumbers[log])
#else
#define IS_FENCED(index, log) (replicas[index].minimumNumber > configurationNumbers[log])
#endif

inline collectProcesses(condition) {
  processSet = 0;
  for (j : 0 .. PROCESSES - 1) {
    processSet = processSet | ((condition) << j)
  }
}

/* Sets isPermitted to whether the fault bound holds with the selected replica damaged too. */
inline checkFaultBound() {
  isPermitted = 1;
  for (version : 0 .. VERSION_COUNT - 1) {
    if
    :: newVoters[version] != 0 ->
      collectProcesses(IS_FENCED(j, version));
      if
      :: (processSet & newVoters[version]) == 0 ->
        collectProcesses(replicas[j].isDamaged || j == replicaIndex);
        processSet = processSet & newVoters[version];
        isPermitted = isPermitted && SIZE(processSet) <= DAMAGE_LIMIT(newVoters[version])
      :: else
      fi
    :: else
    fi
  }
}

/* Raft. */

inline clearCounts(index) {
  for (j : 0 .. PROCESSES - 1) {
    replicas[j].counted[index] = 0
  }
}

inline endCampaign() {
  if
  :: R.campaign > 0 ->
    clearCounts(R.campaign - 1);
    OWN_CAMPAIGN.isActive = 0; OWN_CAMPAIGN.changeLength = 0;
    OWN_CAMPAIGN.log = (OWN_CAMPAIGN.hasWon -> OWN_CAMPAIGN.log : 0);
    R.campaign = 0
  :: else
  fi
}

inline observeTerm(otherTerm) {
  if
  :: otherTerm > R.term -> R.term = otherTerm; R.isVoteSpent = 0; endCampaign()
  :: else
  fi
}

inline standForElection() {
  endCampaign();
  campaignIndex = campaignCount; campaignCount++;
  R.term++; R.isVoteSpent = 1; R.campaign = campaignIndex + 1; R.counted[campaignIndex] = 1;
  C.term = R.term; C.log = R.log; C.isActive = 1; C.changeLength = LENGTH(C.log) + 1;
  printf("process %d stands in term %d\n", replicaIndex, R.term)
}

inline winElection() {
  printf("the candidate of term %d wins\n", C.term);
  for (j : 0 .. CAMPAIGNS - 1) {
    if
    :: campaigns[j].hasWon ->
      assert(campaigns[j].term != C.term);
      otherLog = PREFIX(campaigns[j].log, campaigns[j].commitLength);
      assert(campaigns[j].term > C.term || IS_PREFIX(otherLog, C.log))
    :: else
    fi
  }
  for (j : 0 .. LENGTH(C.log)) {
    prefixes[C.term * STRIDE + j] = PREFIX(C.log, j)
  }
  clearCounts(campaignIndex);
  C.hasWon = 1
}

inline handleVoteRequest() {
  observeTerm(C.term);
  if
  :: !C.hasWon && C.isActive && !R.isVoteSpent && C.log >= R.log &&
     (R.gate == OPEN || (R.gate == RESTRICTED && C.log >= R.floor)) ->
    printf("process %d votes in term %d\n", replicaIndex, C.term);
    R.isVoteSpent = 1; R.counted[campaignIndex] = 1;
    collectProcesses(replicas[j].counted[campaignIndex]);
    if
    :: HAS_JOINT_QUORUM(processSet, C.log) -> winElection()
    :: else
    fi
  :: else
  fi
}

/* The leader's last entry decides the quorum, also for earlier entries. */
inline advanceCommit() {
  for (version : C.term * STRIDE + C.commitLength + 1 .. C.log) {
    collectProcesses(replicas[j].counted[campaignIndex] >= LENGTH(version));
    if
    :: prefixes[version] == version && HAS_JOINT_QUORUM(processSet, C.log) ->
      C.commitLength = LENGTH(version);
      printf("term %d commits length %d\n", C.term, C.commitLength);
      assert(IS_PREFIX(committedLog, version) || IS_PREFIX(version, committedLog));
      for (j : 0 .. CAMPAIGNS - 1) {
        assert(!campaigns[j].hasWon || campaigns[j].term < C.term ||
               IS_PREFIX(version, campaigns[j].log))
      }
      committedLog = MAX(committedLog, version)
    :: else
    fi
  }
}

inline appendEntry() {
  version = C.term * STRIDE + LENGTH(C.log) + 1;
  prefixes[version] = version;
  oldVoters[version] = oldVoters[C.log]; newVoters[version] = newVoters[C.log];
  configurationNumbers[version] = configurationNumbers[C.log];
  C.log = version;
  for (j : 0 .. PROCESSES - 1) {
    if
    :: replicas[j].campaign == campaignIndex + 1 && !WRITE_DELAY ->
      replicas[j].log = C.log; replicas[j].counted[campaignIndex] = LENGTH(C.log)
    :: else
    fi
  }
  printf("term %d appends entry %d\n", C.term, LENGTH(C.log))
}

/* Drops what conflicts with sourceLog, and stores its first entryCount entries. */
inline storeEntries(sourceLog) {
  do
  :: !IS_PREFIX(R.log, sourceLog) -> R.log = PREFIX(R.log, LENGTH(R.log) - 1)
  :: else -> break
  od;
  R.log = PREFIX(sourceLog, MAX(entryCount, LENGTH(R.log)));
  printf("process %d holds length %d, last term %d\n", replicaIndex, LENGTH(R.log), TERM(R.log))
}

/* Also stands for the leader's own write. */
inline handleAppend() {
  observeTerm(C.term);
  if
  :: !IS_OWNER -> endCampaign()
  :: else
  fi;
  R.isVoteSpent = 1;
  storeEntries(C.log);
  if
  :: C.isActive && entryCount > R.counted[campaignIndex] ->
    R.counted[campaignIndex] = entryCount; advanceCommit()
  :: else
  fi
}

inline storeForwardedEntries() {
  otherLog = PREFIX(C.log, sourceLength);
  endCampaign();
  observeTerm(TERM(otherLog));
  storeEntries(otherLog)
}

/* Membership. */

inline appendConfiguration(voters) {
  appendEntry();
  configurationNumbers[C.log]++;
  oldVoters[C.log] = newVoters[C.log];
  newVoters[C.log] = voters;
#ifdef BUG_SINGLE_ENTRY
  oldVoters[C.log] = voters;
#endif
  C.changeLength = LENGTH(C.log);
  printf("  with old voters %d and new voters %d\n", oldVoters[C.log], newVoters[C.log]);
  advanceCommit()
}

inline startChange() {
  collectProcesses(replicas[j].isDamaged);
  if
  :: SIZE(processSet & selectedSet) <= DAMAGE_LIMIT(selectedSet) ->
    changeCount++; appendConfiguration(selectedSet)
  :: else
  fi
}

inline raiseMinimumNumber() {
  fenceCount++; R.minimumNumber = configurationNumbers[committedLog];
  printf("process %d has minimumNumber %d\n", replicaIndex, R.minimumNumber)
}

/* Faults. */

inline clearAdmissions() {
  for (j : 0 .. CAMPAIGNS - 1) {
    R.admission[j] = 0
  }
}

inline restartReplica() {
  endCampaign();
  clearAdmissions();
  forgetAnswers();
  restartCount++;
  R.gate = CLOSED; R.floor = 0; R.isVoteSpent = 0;
  printf("process %d restarts\n", replicaIndex)
}

inline restartOnOldDisk() {
  checkFaultBound();
  if
  :: isPermitted ->
    restartReplica();
    R.isDamaged = 1; R.log = PREFIX(C.log, entryCount); R.term = TERM(R.log);
    printf("  on a disk with length %d, last term %d\n", LENGTH(R.log), R.term)
  :: else
  fi
}

/* The gate's first rule: a leader commits a marker without the restarted process. */

inline hearIncarnation() {
  R.counted[campaignIndex] = 0;
  appendEntry();
  R.admission[campaignIndex] = LENGTH(C.log)
}

inline admitReplica() {
  R.gate = ADMITTED; R.floor = C.term * STRIDE + R.admission[campaignIndex];
  clearAdmissions();
  observeTerm(C.term);
  R.isVoteSpent = 1;
  printf("term %d admits process %d\n", C.term, replicaIndex)
}

/* The second rule: selectedSet reports, and contains every voter of the best reported log. */

#define REPORTED_LOG(index) \
  (replicas[index].campaign > 0 -> campaigns[replicas[index].campaign - 1].log : replicas[index].log)

inline checkReports() {
  bestLog = 0;
  for (j : 0 .. PROCESSES - 1) {
    bestLog = (CONTAINS(selectedSet, j) -> MAX(bestLog, REPORTED_LOG(j)) : bestLog)
  }
  collectProcesses(replicas[j].minimumNumber > configurationNumbers[bestLog]);
  isPermitted = (MEMBERS(REQUIRED_REPORTERS) & ~selectedSet) == 0 && (processSet & selectedSet) == 0
}

inline restrictReplica() {
  clearAdmissions();
  R.gate = RESTRICTED; R.floor = bestLog; R.isVoteSpent = 1;
  printf("process %d has a floor from reports: length %d, last term %d\n",
         replicaIndex, LENGTH(bestLog), TERM(bestLog))
}

inline applyReports() {
#ifndef SAFETY_ONLY
  assert(bestLog >= committedLog);
#endif
  for (j : 0 .. PROCESSES - 1) {
    R.term = (CONTAINS(selectedSet, j) -> MAX(R.term, replicas[j].term) : R.term)
  }
  restrictReplica()
}

#include "membership-rounds.pml"

/* The search. */

#define IS_BELOW_LIMIT(count, limit) \
  ((count) < (limit) && configurationNumbers[committedLog] >= FAULTS_FROM_NUMBER)
#define MAY_RESTART IS_BELOW_LIMIT(restartCount, RESTARTS)

#ifndef TRACE
c_code {
  /* Sorts the processes and renumbers the voter sets. Any permutation is sound. */
  static void sortProcesses(void) {
    struct { struct Replica replica; unsigned char roles[VERSION_COUNT]; } rows[PROCESSES], row;
    int index, other, version;
    memset(rows, 0, sizeof(rows));
    for (index = 0; index < PROCESSES; index++) {
      rows[index].replica = now.replicas[index];
      for (version = 0; version < VERSION_COUNT; version++) {
        rows[index].roles[version] =
          CONTAINS(now.oldVoters[version], index) + 2 * CONTAINS(now.newVoters[version], index);
      }
      for (other = index; other > 0; other--) {
        if (memcmp(&rows[other - 1], &rows[other], sizeof(row)) <= 0) break;
        row = rows[other]; rows[other] = rows[other - 1]; rows[other - 1] = row;
      }
    }
    for (version = 0; version < VERSION_COUNT; version++) {
      now.oldVoters[version] &= LARGE_QUORUM; now.newVoters[version] &= LARGE_QUORUM;
    }
    for (index = 0; index < PROCESSES; index++) {
      now.replicas[index] = rows[index].replica;
      for (version = 0; version < VERSION_COUNT; version++) {
        now.oldVoters[version] |= (rows[index].roles[version] & 1) << index;
        now.newVoters[version] |= (rows[index].roles[version] >> 1) << index;
      }
    }
  }
}
#endif

inline clearArguments() {
  replicaIndex = 0; campaignIndex = 0; entryCount = 0; sourceLength = 0; selectedSet = 0
}

inline finishStep() {
  if
  :: R.gate >= ADMITTED && R.log >= R.floor -> R.gate = OPEN; R.floor = 0; R.isDamaged = 0
  :: else
  fi;
  if
  :: R.gate == OPEN && R.round == COLLECTOR -> endCollection()
  :: else
  fi;
  clearArguments();
#ifndef TRACE
  c_code { sortProcesses(); }
#endif
}

inline selectCount(target, maximum) {
  if
  :: target = 0
  :: maximum >= 1 -> target = 1
  :: maximum >= 2 -> target = 2
  :: maximum >= 3 -> target = 3
  :: maximum >= 4 -> target = 4
  :: maximum >= 5 -> target = 5
#if ENTRIES > 5
  :: maximum >= 6 -> target = 6
  :: maximum >= 7 -> target = 7
  :: maximum >= 8 -> target = 8
  :: maximum >= 9 -> target = 9
#endif
  fi
}

inline selectMember(index) {
  if
  :: skip
  :: index < PROCESSES && !CONTAINS(selectedSet, index) -> selectedSet = selectedSet | (1 << index)
  fi
}

inline selectMembers() {
  selectMember(0); selectMember(1); selectMember(2);
  selectMember(3); selectMember(4); selectMember(5)
}

/* These two only omit steps that have no effect, or the same effect as another step. */
#define IS_DUPLICATE_APPEND \
  (C.term == R.term && R.isVoteSpent && (R.campaign == 0 || IS_OWNER) && IS_PREFIX(R.log, C.log) && \
   entryCount <= LENGTH(R.log) && (!C.isActive || entryCount <= R.counted[campaignIndex]))
#define IS_OWN_PREFIX (campaignIndex == 0 || TERM(PREFIX(C.log, entryCount)) == C.term)

#define STEP(condition, action) d_step { condition -> action; finishStep() }

inline runCampaignStep() {
  if
  :: STEP(R.gate != CLOSED && (C.term > R.term || (C.term == R.term && !R.isVoteSpent)),
          handleVoteRequest())
  :: STEP(IS_OWNER && MAY_APPEND, appendEntry())
  :: STEP(IS_OWNER && MAY_APPEND && MAY_CHANGE && IS_JOINT(C.log),
          appendConfiguration(newVoters[C.log]))
  :: IS_OWNER && MAY_APPEND && MAY_CHANGE && !IS_JOINT(C.log) && changeCount < CHANGES ->
    if
    :: RESIZING || QUORUM_SIZE(newVoters[C.log]) == 2
    :: RESIZING || QUORUM_SIZE(newVoters[C.log]) == 3 -> selectedSet = LARGE_QUORUM
    fi;
    selectMembers();
    if
    :: STEP(IS_VALID_TARGET(selectedSet), startChange())
    :: else -> clearArguments()
    fi
  :: STEP(R.gate == CLOSED && R.admission[campaignIndex] > 0 && IS_MARKER_COMMITTED, admitReplica())
  :: C.hasWon && R.gate != CLOSED -> selectCount(entryCount, LENGTH(C.log));
    if
    :: STEP(C.term >= R.term && !IS_DUPLICATE_APPEND, handleAppend())
#if FORWARDING
    :: C.log > R.log -> selectCount(sourceLength, LENGTH(C.log));
      if
      :: STEP(entryCount <= sourceLength && PREFIX(C.log, sourceLength) > R.log,
              storeForwardedEntries())
      :: else -> clearArguments()
      fi
#endif
    :: else -> clearArguments()
    fi
  :: else -> clearArguments()
  fi
}

inline runGateStep() {
  if
  :: STEP(MAY_RESTART, restartReplica())
  :: R.gate != OPEN -> selectedSet = 1 << replicaIndex; selectMembers();
    d_step {
      checkReports();
      if
      :: isPermitted -> applyReports(); finishStep()
      :: else -> clearArguments()
      fi
    }
  :: selectCount(campaignIndex, campaignCount - 1);
    if
    :: STEP(R.gate == CLOSED && R.admission[campaignIndex] == 0 && MAY_APPEND, hearIncarnation())
    :: C.hasWon && MAY_RESTART -> selectCount(entryCount, LENGTH(C.log));
      if
      :: STEP(IS_OWN_PREFIX, restartOnOldDisk())
      :: else -> clearArguments()
      fi
    :: else -> clearArguments()
    fi
  fi
}

init {
  d_step {
    C.term = 1; C.isActive = 1; C.hasWon = 1; R.campaign = 1;
    newVoters[0] = (1 << VOTERS) - 1 + (QUORUM - 2) * LARGE_QUORUM; oldVoters[0] = newVoters[0];
    for (j : 0 .. PROCESSES - 1) {
      replicas[j].term = 1; replicas[j].isVoteSpent = 1
    }
#ifdef FIRST_CHANGE
    appendConfiguration(FIRST_CHANGE);
#endif
    finishStep()
  }
  do
  :: atomic {
      selectCount(replicaIndex, PROCESSES - 1);
      if
      :: STEP(R.gate == OPEN && IS_BELOW_LIMIT(campaignCount, CAMPAIGNS) &&
              CONTAINS(CANDIDATES(R.log), replicaIndex), standForElection())
#if FENCES
      :: STEP(!IS_JOINT(committedLog) && R.minimumNumber < configurationNumbers[committedLog] &&
              fenceCount < FENCES, raiseMinimumNumber())
#endif
#if COLLECTIONS
      :: STEP(MAY_COLLECT, endFirstRound())
      :: STEP(MAY_ANSWER, addReport())
      :: STEP(R.round == COLLECTOR, endSecondRound())
#endif
      :: R.gate != OPEN || MAY_RESTART -> runGateStep()
      :: selectCount(campaignIndex, campaignCount - 1); runCampaignStep()
      fi
    }
  od
}
