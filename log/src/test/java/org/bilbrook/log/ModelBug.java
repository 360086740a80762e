package org.bilbrook.log;

import java.util.List;

/** The planted bugs of model/membership.pml, as edits to the sources of the log. */
enum ModelBug {
  NEW_VOTER_STANDS(new Edit("Configuration", "oldVoters.hasVoter(name) && ", "")),
  OLD_VOTER_STANDS(new Edit("Configuration", " && newVoters.hasVoter(name)", "")),
  LEADER_REMOVES_ITSELF(new Edit("consensus/ChangePlanner", "name.equals(leaderName)", "false")),
  NEW_QUORUM_ONLY(
      new Edit("Configuration", "oldVoters.hasQuorum(replicaNames) && ", ""),
      new Edit("consensus/Quorum", "configuration.oldVoters()", "configuration.newVoters()")),
  OLD_QUORUM_ONLY(
      new Edit("Configuration", " && newVoters.hasQuorum(replicaNames)", ""),
      new Edit("consensus/Quorum", "configuration.newVoters()", "configuration.oldVoters()")),
  LEARNER_COUNTS(
      new Edit(
          "VoterSet",
          "names.stream().filter(replicaNames::contains).count()",
          "replicaNames.size()"),
      new Edit(
          "consensus/Quorum", "voters.hasVoter(replicators.get(index).getPeer().name)", "true")),
  FINAL_BEFORE_COMMIT(
      new Edit(
          "consensus/Reconfigurer",
          "void updateConfiguration() {\n    if (",
          "void updateConfiguration() {\n    if (!context.getConfiguration().isJoint() && ")),
  GATE_USES_OWN_LOG(
      new Edit(
          "consensus/ReportSet",
          "best.configuration().listVoterNames()",
          "own.configuration().listVoterNames()")),
  GATE_SKIPS_NEW_VOTERS(
      new Edit("consensus/ReportSet", ".listVoterNames()", ".oldVoters().names()"),
      new Edit("consensus/ReportSet", "checkIntactCount(configuration.newVoters())", "\"\"")),
  GATE_SKIPS_OLD_VOTERS(
      new Edit("consensus/ReportSet", ".listVoterNames()", ".newVoters().names()"),
      new Edit("consensus/ReportSet", "checkIntactCount(configuration.oldVoters())", "\"\"")),
  ADMIT_BEFORE_COMMIT(
      new Edit("consensus/Replicator", "tail.getCommitPosition() >= admissionPosition", "true")),
  SINGLE_ENTRY(
      new Edit(
          "consensus/Reconfigurer",
          "isPrepared(next) && appendConfiguration(next)",
          "isPrepared(next) && appendConfiguration(next.isJoint() ? next.completeChange() :"
              + " next)")),
  DEMOTION_REDUCES_QUORUM(
      new Edit("Configuration", "|| newVoters.quorumSize() != coreNames.size() / 2 + 1", ""),
      new Edit("Configuration", "newCoreNames.size() / 2 + 1", "voterNames.size() / 2 + 1")),
  NO_FENCE(new Edit("consensus/ReportSet", "minimumNumber > configuration.number()", "false")),
  ONE_ROUND(new Edit("consensus/RecoveryGate", "return isStable ?", "return true ?")),
  /** The model does not catch this one within its bounds. */
  ONE_ROUND_FOR_ADDED_REPORTER(
      new Edit(
          "consensus/RecoveryGate",
          "return previous != null && current != null &&",
          "return previous == null ? round > 0 : current != null &&"));

  /** Replaces the only occurrence of {@code original} in the class {@code path}. */
  record Edit(String path, String original, String replacement) {}

  @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
  final List<Edit> edits;

  ModelBug(Edit... edits) {
    this.edits = List.of(edits);
  }
}
