package org.bilbrook.log.consensus;

import java.util.List;
import java.util.random.RandomGenerator;
import org.bilbrook.log.storage.LogTail;

/**
 * What the roles of one replica share.
 *
 * @param incarnation random for each start; the nonce of the recovery gate
 */
record ConsensusContext(
    String localName,
    long incarnation,
    List<Peer> peers,
    int quorumSize,
    LogTail tail,
    ConsensusState state,
    RecoveryGate gate,
    ConsensusClock clock,
    MessageWriter messages,
    RandomGenerator random,
    Runnable writerWakeup) {}
