/*
 * The gate's two rounds of reports as separate steps, for membership.pml.
 *
 * The required reporters are the voters of the best reported log, so each report can change them.
 * The rule: every required reporter has answered both rounds in one incarnation, and the terms and
 * logs are those of the second round. Any other report of the second round may count toward the
 * best log, but its sender is not a reporter.
 *
 * Only incarnations are read in the first round, so it is one step at its end, which covers every
 * earlier answer. Each report of the second round is a step, and so is their use: elections,
 * changes, commits and restarts can come between any two. One process collects at a time, in at
 * most COLLECTIONS pairs of rounds. The others read their reports in one step meanwhile.
 */

/* Values of Replica.round. */
#define NO_ANSWER 0
#define FIRST_ANSWER 1
#define SECOND_ANSWER 2
#define COLLECTOR 3

#ifdef BUG_ROUNDS_KEEP_FIRST_REPORTERS
#define ROUND_REPORTERS (oldVoters[R.log] | newVoters[R.log])
#else
#define ROUND_REPORTERS REQUIRED_REPORTERS
#endif

#ifdef BUG_ONE_ROUND
#define IS_STABLE 1
#else
#define IS_STABLE (R.round == FIRST_ANSWER)
#endif

#define MAY_COLLECT (R.gate != OPEN && !isCollecting && collectionCount < COLLECTIONS)
#define MAY_ANSWER (isCollecting && R.round <= FIRST_ANSWER)

inline endFirstRound() {
  isCollecting = 1; collectionCount++;
#ifndef SAFETY_ONLY
  firstRoundCommit = committedLog;
#endif
  for (j : 0 .. PROCESSES - 1) {
    replicas[j].round = FIRST_ANSWER
  }
  R.round = COLLECTOR;
  printf("process %d ends its first round\n", replicaIndex)
}

inline addReport() {
  roundLog = MAX(roundLog, REPORTED_LOG(replicaIndex));
  roundTerm = MAX(roundTerm, R.term);
  roundMinimumNumber = MAX(roundMinimumNumber, R.minimumNumber);
  R.round = (IS_STABLE -> SECOND_ANSWER : R.round);
  printf("process %d answers the second round\n", replicaIndex)
}

inline endCollection() {
  isCollecting = 0; roundLog = 0; roundTerm = 0; roundMinimumNumber = 0; firstRoundCommit = 0;
  for (j : 0 .. PROCESSES - 1) {
    replicas[j].round = NO_ANSWER
  }
}

/* A report that the process has already sent outlives it. */
inline forgetAnswers() {
  if
  :: R.round == COLLECTOR -> endCollection()
  :: R.round == FIRST_ANSWER -> R.round = NO_ANSWER
  :: else
  fi
}

inline endSecondRound() {
  bestLog = MAX(roundLog, R.log);
  collectProcesses(replicas[j].round >= SECOND_ANSWER);
  if
  :: (MEMBERS(ROUND_REPORTERS) & ~processSet) == 0 &&
     MAX(roundMinimumNumber, R.minimumNumber) <= configurationNumbers[bestLog] ->
    assert(bestLog >= firstRoundCommit);
    R.term = MAX(R.term, roundTerm);
    restrictReplica();
    endCollection()
  :: else
  fi
}
