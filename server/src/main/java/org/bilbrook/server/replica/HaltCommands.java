package org.bilbrook.server.replica;

import java.util.concurrent.TimeUnit;
import org.bilbrook.server.node.NodeContext;
import org.bilbrook.server.replica.metrics.SequencerCounters;
import org.bilbrook.server.replica.state.HaltCause;
import org.jspecify.annotations.Nullable;

/** The admin commands that halt and resume trading. */
public final class HaltCommands {
  public static final String HALT_COMMAND = "sequencer.halt";
  public static final String RESUME_COMMAND = "sequencer.resume";

  private static final long COMMIT_TIMEOUT_S = 3;

  private record Result(long committedSequence, boolean halted, @Nullable HaltCause haltCause) {}

  private HaltCommands() {}

  public static void addCommands(NodeContext context, Sequencer sequencer) {
    context.addAdminCommand(HALT_COMMAND, _ -> setHalted(sequencer, true));
    context.addAdminCommand(RESUME_COMMAND, _ -> setHalted(sequencer, false));
  }

  private static Result setHalted(Sequencer sequencer, boolean isHalted) throws Exception {
    if (!sequencer.setHalted(isHalted).get(COMMIT_TIMEOUT_S, TimeUnit.SECONDS)) {
      throw new IllegalStateException("this replica does not lead, or another change is pending");
    }
    SequencerCounters counters = sequencer.getCounters();
    HaltCause haltCause = counters.haltCause.get();
    return new Result(counters.committedSequence.get(), haltCause != null, haltCause);
  }
}
