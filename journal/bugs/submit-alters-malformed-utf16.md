# `submit` altered an order in malformed UTF-16

Found by an independent model tester of the clients.

**Symptom.** With an unpaired surrogate before the quantity, `BUY <D800>10 4250` was sequenced as `BUY <FFFD>0 4250`, and the exit status was 0.

**Cause.** Jackson decodes UTF-16 with a reader that replaces malformed input, so the check of the payload never saw the surrogate. Its UTF-8
and UTF-32 decoders replace nothing.

**Fix.** Jackson still detects the encoding, but UTF-16 is decoded by a reader that reports malformed input. The line is an error, and earlier orders keep their outcomes.

**Cost.** None.

**Test.** `OrderReaderTest.rejectsUnpairedSurrogateInUtf16`
