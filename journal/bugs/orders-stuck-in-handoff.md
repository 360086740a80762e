# `submit` accepted orders that a full buffer could not take

## Symptom

Found by an independent model tester of order entry. It was a lead from reading, which the test below reproduced: an
accepted order was not sent while later watermarks were, which makes it late.

## Cause

`GatewayClient` applied `maxBufferedBytes` only behind the queue between the caller and its thread.

## Fix

The buffer takes every accepted order, and `submit` returns `BACKPRESSURE` while it is over its limit.

## Cost

The buffer can exceed its limit by the content of that queue, which holds 1 MiB.

## Test

`GatewayClientTest.sendsEveryAcceptedOrderWhenBufferFills`
