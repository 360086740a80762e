# A removed relay's key signed an edited recording

## Symptom

Found by an independent model tester of the clients. `verify --ca` printed "No difference" and the edited price. A model that reviewed the code also found that Java, unlike Python, accepted bytes after a checkpoint's certificate.

## Cause

A certificate named its node but not its role, so every key of the CA could sign unless the reader listed the replicas.

## Fix

Each certificate states its role in an alternative name, and only that of a replica is accepted. One without a role needs `--signers`, and otherwise gives exit status 2.
The subject stays as it is, because nodes of 0.4.0 take a peer's name from it. Listing the replicas in the credentials file would go out of date with each `member add`, and would not help a reader who has only the CA.
A recorder still stores a checkpoint of a certificate without a role, so that it works before the renewal. The certificate must be exactly the checkpoint's remaining bytes.

## Cost

The operator must renew the replicas' certificates, and earlier recordings need `--signers`.

## Test

`protocol/vectors/checkpoints.json` in both languages, and `SignedRecordingTest.signerWithoutRoleMustBeNamed`
