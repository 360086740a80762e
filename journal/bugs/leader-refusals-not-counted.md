# The metrics counted the leader's refusals as accepted orders

## How it showed

Found by an independent model tester of monitoring. After 500 refusals as `HALTED`, the metrics showed 500 accepted
orders and no refusal.

## Cause

The ingress counted only its own decisions.

## Fix

`bilbrook_ingress_orders_total` counts the acknowledgements that a worker forwards. `bilbrook_ingress_refusals_total`
also counts each forwarded refusal that the worker did not make itself.

## Cost

Neither counter includes the leader's outcomes that a gateway receives only after its next logon.

## Test

`RefusalMetricsTest`.
