# A recorder was refused while its firm had all its permitted feeds

## Symptom

Found by an independent model tester of the feed. The tenth feed's recording got no checkpoint while that feed ran.

## Cause

The relay refuses a standby that could not start a session, and a recorder logs on as one.

## Fix

A logon option marks a recorder. No limit on sessions applies to it, and recorders are counted apart from standbys, so that they cannot keep a feed from logging on either.

## Cost

A firm can hold `max_connections_per_firm` more idle connections on each worker. A recorder of 0.4.0 is still refused.

## Test

`RecorderConnectionTest`
