# Upgrading real clusters to 0.4.0

## Problem

0.4.0 changed the consensus, the epoch of a log of 0.1.0, the ingresses' keys and every protocol. Fixtures showed that old files open, but no
running cluster of an earlier release had been upgraded by the changelog's steps.

## Options

| Option | Verdict |
|---|---|
| More fixtures | They hold no certificates, witness files or client state of a live cluster, and test only what their author thought of |
| A part of `bin/test` | It needs builds of three old commits, and minutes for each run |
| **A script on two release archives** | Chosen: `python/scripts/check_upgrade.py`, run before a release |

The script trades 45,800 orders with results and a failover on the old release, upgrades, and compares the output of `tail` byte for byte, apart from the
late mark. It runs the old manual's Java and Python programs and its example firm on the new libraries. It then replaces a disk, restores an old and an extended
backup, goes back to the old release, and upgrades again.

## Results

A model wrote and ran it, on a shared machine.

| From | Before the upgrade | Result |
|---|---|---|
| 0.3.0 | All replicas run | Holds |
| 0.3.0 | One of three is suspended, and returns on its old or an empty disk | Holds |
| 0.3.0 | One of five is suspended | Holds |
| 0.2.0 | One of three is suspended | Holds |
| 0.1.0 | All replicas run | [No stored outcome was served](bugs/no-stored-outcomes-after-first-release.md). Holds after the fix |

The runs from 0.1.0, and from 0.2.0 and 0.3.0 with a suspended replica, also held on the frozen code, b81ccac7. The first two runs from 0.3.0 preceded the script's second upgrade.

No metric or key of `status --json` of 0.2.0 or 0.3.0 has disappeared. A comparison of the packaging showed that the steps omitted the new systemd unit, without which a
replica cannot store its fence. The script does not use systemd.

**Wrong guess.** Two early failures looked like changed firms. Earlier releases only list a firm's roles in another order.

## The scripts of earlier bugs

The bugs that 0.3.0 fixed each have a script on real processes, outside the project. Ten depend on something that 0.4.0 replaced, and ran as adapted copies:

| Scripts | Adaptation | Result |
|---|---|---|
| A commit during a resumption; a stale suspension | They read demotions from the configuration records | No order lost, of 619 and 8,200 |
| A host that is lost after a planned stop | The replica starts on an empty disk, in place of `log declare-lost` | Trading resumes at the next sequence number |
| Five with their own gateway client | Version 3 of the protocol | Hold. One first made another firm wait 5.5 s, against a limit of 3 s, beside three other clusters on eight CPUs. With less load and a later build it was 1.0 s, and 0.5 s without its trigger |
| Malformed feed messages | Version 4. A longer block and `Locate` of -1 are now valid, so it sends over 1 MiB and -2 | Each gets a `Reject` |
| The status of a lagging follower | It searches for any advice to restore, since the old text is gone | None |

The other scripts hold, most of them on f09cbeb2, with two exceptions. One that repeats 60 restarts was stopped after nine minutes without a failure, and one only
reports that its alert has another form.

## The model of the recovery gate

It still contained suspension and declarations of loss. Without them it has 414 lines instead of 712. Each of the eight remaining exhaustive searches stores exactly as many states as
before, and all eight planted bugs of the gate and of forwarding are still caught.
