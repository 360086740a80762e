# Halting, and what a restore does to order entry

## Problem

After a restore, a running ingress resent its retained orders to the restored log, which gave out sequence numbers that
gateways already held. The guard compared commit positions, and lost a race with the election in 7 of 8 tries.

## Choice

- **An operator's decision names its epoch.** The alternative was a halt record that `log restore` or the first leader
  appends. That leaves a moment without the record, and needs the log tools to write the sequencer's format. A decision that
  holds only in its own epoch makes every new epoch halted from its first entry.
- **The ingress compares the epoch before it resumes,** so there is no race. It discards its fragments, closes its sessions
  and draws a new incarnation, which also closes the sessions that the backup holds.
- **A gateway sends its epoch in each logon.** The check in the client alone would come after the logon was logged, when it
  could already have fenced a successor.
- **A halt's record waits for the accepted orders.** New orders are refused at once, so the wait is one window, and no order
  is sequenced after the command returns.

Results are still accepted, because the engine must be able to answer the last orders before a halt.
