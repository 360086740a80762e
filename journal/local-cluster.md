# Running a cluster on one machine without leftovers

## No process outlives its parent

The benchmark pauses nodes with SIGSTOP, and can itself be killed at any moment.

| Option | Why it is not enough |
|---|---|
| Shutdown hook | Does not run after SIGKILL |
| The child exits at end-of-file on a pipe from the parent | A stopped child never reads |
| `prctl(PR_SET_PDEATHSIG)` | Linux only, needs native code, and fires when the *thread* that forked exits |
| **A `/bin/sh` watchdog that holds the pids and reads a pipe** | Has a gap between the fork and the registration of the pid |

We use the watchdog, and the pipe to the child covers its gap. The shell also sends STOP and CONT, which Java cannot, with
no fork for each fault. A pid is withdrawn when its process exits, so a reused pid is not killed. `ProcessWatchdogTest`
kills a parent with a paused child.

## Ports

Asking the kernel for port 0 gives ephemeral ports, and any outbound connection can take such a port while its node is
being restarted. So ports come from below the ephemeral range. Probing alone would race with other clusters, because the
nodes bind a second later. `PortAllocator` therefore takes a block of 256 and keeps a socket on its first port as a lock,
which needs no lock file and ends with the process.

## Partitions without root

A proxy doubles the socket cost, and packet filters need root. `NodeMain.run` takes a decorator for the node's networks,
and the benchmark supplies its own main class, so the server holds no fault code.

## The cluster file

An error must name its line. Jackson's TOML module builds a tree without positions, so we use TomlJ. It costs 0.18 s of a
node's start. Settings bind to records by naming convention, so a new setting is one record component, and
`bilbrook init` and the documentation test pick it up.
