# The standby engine exited during an outage of the ingresses

## Symptom

Found by an independent model tester of the feed. After 15 s without an ingress it exited with 2, so nobody took over when the live engine was killed later.

## Cause

It rethrew every failure of a logon but `OCCUPIED`, and a standby is nearly always in a logon.

## Fix

Only a rejection ends it. Each attempt has its own listener, so the end of a failed attempt is not taken for the end of the publisher.

## Cost

None.

## Test

`ExampleEngineTest`
