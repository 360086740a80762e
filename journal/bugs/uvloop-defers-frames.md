# On uvloop, `flush` sent nothing

Found by an independent model tester of the clients, on real processes without a fault.

**Symptom.** On uvloop 0.22.1, 10 of 10 flushed orders and 990 of 1,000 orders of a loop without `await` were refused as late. On asyncio's loop, none was.

**Cause.** uvloop's transport writes at once only above its high-water mark, and otherwise at the end of the iteration.

**Fix.** On a loop that is not asyncio's selector loop, the mark is 0. The tester's script then had no refusal.
By its source, Windows' default loop buffers every write after the first, whatever the mark. That was not run, and the manual names the selector loop for Windows.

**Test.** `test_flush_sends_without_await` failed first for uvloop.
