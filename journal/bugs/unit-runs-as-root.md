# The systemd unit ran a command as root in the service's directory

**Found** by a model reviewer of the project's outside assumptions.

**Symptom.** The service's user could replace `/etc/bilbrook/fences` with a link, and own its target after the next start. Separately, each restart could wait 180 s for `chrony-wait`, and start chronyd beside another clock daemon. Neither was run under systemd.

**Cause.** `ExecStartPre=+install -d` follows links, and the user owned `/etc/bilbrook`. `Wants=` also applies to restarts.

**Fix.** The setup creates and syncs `fences`, and root owns `/etc/bilbrook`. Dropping privileges within the command was rejected, because it would still start as root with the variables of `/etc/bilbrook/environment`. The unit is only ordered after `chrony-wait`.

**Test.** `SystemdUnitTest`.

**Cost.** An upgrade step on each host.
