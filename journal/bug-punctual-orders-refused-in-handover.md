# Punctual orders are refused as late in a failover or handover

## How it showed

Found in the project's own fault runs at 2 million orders a second. An ingress's kill refused 430,000 to 670,000 orders
as `WINDOW_CLOSED`, and a leader's pause or partition up to 1.3 million.

## Cause

A gateway has at most 150 ms to resend its backlog, however little capacity the surviving ingress has. The hold then
ends, and the rest is late. The causes after a leader's failure are in [why failovers refused
orders](failover-refusals.md).

## Fix

None yet: this bug is open. A longer hold would let one firm stall the market. The worker must tell its own lack of
capacity from a slow gateway, and then wait or refuse as `OVERLOADED`.

## Test

`SlowHandoverTest`, an expected failure. It covers the handover only.
