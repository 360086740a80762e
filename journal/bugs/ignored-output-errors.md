# Commands exited with 0 although their output was lost

## Symptom

Found by independent model testers of the host, of order entry and of the feed. With a full disk, `submit` and `tail`
exited with 0, and `submit` confirmed the lost outcomes. `tail --record` also omitted batches whose model had expired,
without a message.

## Cause

`PrintStream` hides write errors, and most commands never asked for them. `tail` took each one for a closed pipe.
`submit` prints on a second thread, so the client confirmed outcomes that were only queued.

## Fix

The root command checks the standard output after every subcommand. `tail` and `submit` stop at the first error.
`submit` limits its confirmations to written outcomes through `GatewayListener.getConfirmationLimit`; printing on the
client's thread instead would get orders refused. An incomplete recording is reported, with exit status 2.

The first version did not forward the limit through `GatewayClient`. A run with a file size limit showed that: of 772
outcomes, 706 were written and only 6 recovered.

## Cost

`tail | head` exits with 2. If the output of `submit` blocks for over 5 s, the ingress closes its connection, and it
logs on again.

## Test

`CommandOutputTest`, `OutcomePrinterTest`, `GatewayClientTest.confirmsUpToConfirmationLimit`
