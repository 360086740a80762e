# Ctrl-C during the first `bilbrook local` left its directory unusable

Found by an independent model tester of the host and packaging.

**Cause.** The command took the cluster file for proof of a complete cluster. The logs were created later, by the replicas,
and the demo firm later still. Without logs the replicas counted as wiped, and never elected a leader.

**Fix.** The command creates the certificates, the cluster file and the logs itself, and a signal waits for that step. Any start
adds the demo firm if the registry is empty. We rejected deleting an incomplete directory, which may hold the user's files, and
creating missing logs at a restart, which would hide a lost disk.

**Cost.** The exit after Ctrl-C waits for that step.

**Test.** `LocalCommandTest`.
