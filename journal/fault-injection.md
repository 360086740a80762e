# Injecting faults without distorting the run

## Problem

`restore_old_disk` needs each replica's state at the end of warm-up. The first version copied the three data directories
three times during warm-up, about 1.5 GB at the peak rate, and forced the copies to the disk that the replicas share.
In one run of `faults.toml` that stalled commits for long enough to refuse 281,000 orders.

In the same run a pause that was due at 26.0 s started at 26.9 s, because the leader's name arrived late. Fault windows
counted from the scheduled time, so the end of such a fault was charged to normal operation.

## Disk images

| Option | Result |
|---|---|
| Copy and force | The stall above |
| Reflinks | The test machine has ext4, which lacks them |
| A throttled copy | Not built: it must keep pace with three logs, so it adds half to the disk's load until warm-up ends |
| **Hard links and the commit position** | No data is read or written. 96 orders were refused in the warm-up of the first run |

A replica never changes a byte below its commit position, and replaces snapshots and metadata by renaming. So the image
is a link to each file, plus the commit position from the admin port. Restoring links the files back, and truncates the
last segment at that position, which can be repeated. The records that were written but not committed at that
instant may be overwritten, so they are copied, and written back after the truncation.

Retention reused the files of expired segments, which would have overwritten the image, and equally an operator's
`cp -al`. It now deletes a file that has other links.

## Late faults

The admin connections are opened when the load starts, and a lookup of the leader then took 0.7 to 40 ms of the 150 ms
allowed for it. But the first lookup at a restarted leader took 0.4 s, presumably for the handshake and its cold admin
code, so each lookup is now also made 1.2 s earlier. A fault can also be late because there is no leader. The checker
therefore opens a window only when the injector reports the real start. Runs on several machines still use the schedule.

## A foreign write on the log's disk

The copy stalled the service because all three replicas share one disk here. Writing 1.5 GB with `dd conv=fsync` at the
peak rate held commits for 706 ms: a write took 20 to 27 ms instead of 0.2, behind the write-back's requests. No order was
refused and no election took place. The service cannot get ahead of that queue without a real-time I/O priority, which
needs a privilege. With a disk for each replica, the other two commit meanwhile.

## Partitions

The first partition held every message and delivered it at the end, as TCP would. A leader that acknowledged without a
majority then passed: its followers read the missing entries from their sockets after it had lost its disk.

| Option | Verdict |
|---|---|
| Discard the messages and keep the connection | No stream has gaps, so this would test a fault that cannot occur. Not built |
| Firewall rules | They need root, and the kernel retransmits too. The scripts for separate hosts had them, and were removed |
| **Read nothing, and reset each affected connection at the end** | Kept. Neither side learns anything while the partition lasts |

A fault with `toward` applies at the victim, because a throttle must limit the sum of its links. The victim names a
peer by the address that it connects to, or by the peer's certificate. A peer without one gets the only role that can
connect there. The cost is that the victim must keep accepting, so a blocked peer still completes its handshake.

A link's delay applies at the receiver instead. It can then report the exact receive time, whereas a sender's late timer
would look like asymmetry. Throttled connections take turns of 16 KiB. With turns of a whole message, one 2 MB batch at
2 MB/s would hold every heartbeat for a second, which TCP flows on one link do not do.

The topology no longer depends on the faults. With two ingresses, the first run of `grey-failures.toml` then hit both
and had no healthy gateway, so the draw of victims spares one node of each role.

## One source of random faults

The acceptance check and a scenario's `[random_faults]` each drew their own kinds, targets, durations and magnitudes, and
had drifted apart. The check had no slow CPU, slow disk, throttle or disconnect, and a scenario could miss a kind for minutes.

| Option | Why not, or why |
|---|---|
| Only the fixed schedule | It cannot wait until a wiped replica has caught up, so it may lose one disk in a run. The check loses dozens |
| Only the check's loop | The hosts of a run on many machines must agree on each fault without a channel between them |
| **One `FaultSeries` that both draw from** | Only the pacing differs: a scenario draws every fault in advance, and the check waits for readiness |

The check's seeds now give other faults. It hits the leader in four faults of five, where it was 77 to 78%. Its delay is drawn
from 1 to 400 ms, whose median is the earlier constant of 20 ms.

The first run of the merged series found a defect that needs no fault. An ingress exited with an `IndexOutOfBoundsException`,
because a run of refusals left the last four bytes of its header unwritten. If those bytes crossed the end of the fragment's
buffer, the buffer did not grow. The check's rate-limited firm causes a thousand refusals a second.
