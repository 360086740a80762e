# `tail --topics` selected another topic

Found by an independent model tester of the clients, on real processes.

**Symptom.** `tail` printed nothing of a topic and exited with 0, if the list came from a file with a byte-order mark, or if the topic was `@prices` and a file `prices` existed.

**Cause.** The mark is valid in a name. And picocli's argument files were on, although no page documents them.

**Fix.** `tail` removes the mark, and both libraries refuse a name that starts with it. Argument files are off for every command.

**Test.** `TextArgumentTest`, `ResultStreamsTest` and `test_feed_position.py` have a case for each. They were written with the fix; the tester's script failed before it and passes now.
