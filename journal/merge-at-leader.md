# Where orders are sorted and where the model is applied

**Problem.** The first design had each ingress hold a slot's orders until the slot closed, apply the
model, sort, and send the sorted slot; the leader merged. That needs every ingress to switch models
at the same slot, and starts the transfer only after the window has closed.

**Options.**

1. *Sort at the ingress, merge at the leader.* Not built. Earlier measurements gave 70 ns an order
   for a heap merge against 8 to 25 ns for a radix sort, so sorting twice buys nothing.
2. *Stream unsorted runs; the leader alone applies the model and sorts.* Built. An ingress copies
   whole runs of records from frames into the next fragment, and tells the leader the time through
   which it has closed. Transfer overlaps the wait, no model version crosses the network, and there
   is one place where a key can be clamped.

**Handing comes free.** The leader keeps payloads in one FIFO per gateway and sorts only (key,
gateway) pairs. Each sorted pair takes the head of its gateway's FIFO, which is exactly "hand the
gateway's sorted times to its orders in sequence". A gateway's declared bound in a batch is the
largest among its runs that still have a payload or a time pending.

**Failover.** A time can be handed to an earlier order and committed while its own order is still
pending. A new leader then sees that order with a time below the logged horizon. Logging the pending
times was considered and dropped; the order is clamped to the horizon and its bound grows by the
distance, which is the rule that a model change needs anyway. `DeclaredBoundPropertyTest` checks it
with errors at the very edge of their bounds.

**Sessions instead of ingress membership.** The first design logged the eviction and return of each
ingress. Writing it showed that only gateway sessions matter: a worker without a session has no
orders, so nobody need wait for it, and an eviction is the closing of its sessions. A returning
worker then does not stall the market while it joins, and each logon carries the time floor below
which its orders are refused.

**Outcome blocks** are all acknowledgements or all refusals. A mixed block would cost 4 bytes for
every refused order, 8 MB/s during a halt at peak; a refusal block is 36 bytes whatever its count,
and an acknowledgement needs only a 2-byte index.
