# Open: the soak collapses after three minutes

Found by a model that ran `soak.toml` on 0.4.0, shortened to 420 s and to 270 s, on an idle machine with 32 cores.

**Symptom.** Both runs collapsed, at about 160 and 188 s. They refused 24% and 18% of the orders, nearly all as late, and lost none. The second fell from 2 million orders a second to 300,000 before any fault, and stayed there.
It disconnected 184 healthy clients, and inverted 1,551 pairs beyond their true reported bounds.

**Cause.** Not traced. The load threads were up to 6.5 s late, and the checker runs during the load once the recording exceeds 16 GiB, so the benchmark itself may be the trigger.

**Fix.** None was attempted.

**Test.** None, because the cause is unknown and the run needs the whole machine for minutes.
