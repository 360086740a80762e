# A replay could not pass a halt

Found by an independent model tester of the host. After a halt in which firms kept sending, a replay from the replicas
delivered nothing in 50 s, and all three replicas reported a stalled thread.

**Cause.** Refusals are logged in entries without a batch. `BatchArchive` read all of them in one call to reach the next
batch. The relay gave up after 2 s and asked the next replica, and every retry repeated the scan. `FetchServer` flushed
only after 256 KiB of batches, so those before the halt were not sent either.

**Fix.** After 128 KiB without a batch the archive searches with doubling and then halving steps, since every entry has
the number of the next batch. It also remembers where the batch was, so a retry needs one read. A turn of `FetchServer`
ends and flushes after 10 ms, which covers many shorter halts in one reply.

**Cost.** A run of a few hundred KiB without a batch can take a few more reads than the scan did.

**Test.** `BatchArchiveTest` allows 200 reads for halts of up to 400 GB.
