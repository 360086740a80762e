# `tail --topics` silently selected another topic

## Symptom

Found by an independent model tester of the feed. Without a UTF-8 locale, `tail --topics Zürich-Q48` printed nothing and exited with 0. So did a name after a comma and a space.

## Cause

The JVM replaces the bytes that the locale cannot decode with U+FFFD. The result is a valid topic, and so is a name with a leading space.

## Fix

Every command refuses an argument with U+FFFD, and both libraries refuse such a topic or recipient. `--topics` refuses a space at either end of a name, and splits at every comma, whatever the quotation marks.

## Cost

A topic with a space at either end can be selected only from a program.

## Test

`TextArgumentTest`
