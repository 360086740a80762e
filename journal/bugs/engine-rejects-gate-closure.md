# `example-engine` refused every `--close`

Found by an independent model tester of the clients, in plain use.

**Symptom.** The manual's `--close Q48=2027-01-10T11:55:00Z` exited with 2 and "No TypeConverter registered".

**Cause.** The command line disables picocli's converters for `java.time`, to start faster. This option had none of its own, and its tests called the engine directly.

**Fix.** It uses the converter of the other time options.

**Test.** Both tests of `OptionTypesTest` failed first. One checks every option of every command.
