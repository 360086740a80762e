# A locale with other digits stopped a relay, or hid its delivery record

Found by an independent model tester of the host and packaging.

**Symptom.** In `ar_EG`, a relay exited in its warm-up, or named its record in Arabic digits, which `deliveries` ignored.

**Cause.** `String.formatted` uses the host's locale, also for file names and for the warm-up's cluster file.

**Fix.** The JVM options of every process fix the locale for formatting. That covers every call, including later ones, which a
`Locale.ROOT` at the two known calls would not. The reader accepts segment names in any decimal digits, so that existing
records open. There is no cost.

**Test.** `LocaleTest`.
