# Keeping one party from blocking or misleading a node

## Problems

All were seen on real processes, or by reading. An ingress with another replica set was accepted. With 600 gateways
reconnecting, an ingress's own handshakes waited 36 to 97 s. A 5 s name lookup froze a feed, and a peer's name was resolved
only once. An exception in the leader's merge only closed a connection. The options below were decided by argument; the
tests of the chosen ones were seen to fail without them.

## Proving the cluster

- **A field in each protocol's first message.** Five protocols, and each new one could forget it.
- **A hash of the whole file.** No rolling restart could change a setting, and a hash names no difference.
- **Claims as ALPN names in the TLS handshake (chosen).** One place covers every link, before any message. The claims are
  the name, the replicas and an ingress's own index. Other differences are listed by `status`.

The refused client at first saw only "closed by peer": the alert was queued behind the server's first records, and only one
record was written.

Looking for other cases found that worker ids counted the threads of earlier ingresses, so a rolling change of `threads`
gave two workers one id. They now depend on the ingress's index alone.

Deriving `eviction_timeout` from `silence_timeout` would have kept every old file valid, but hides a default behind another
table. The relation is checked instead.

## Exceptions in handlers

Stopping on every unexpected exception would let one firm that finds a bug stop each ingress in turn. So the rule depends
on the peer: between nodes only a format or authorization error is survivable, and on a firm's connection everything is.
The first version forgot authorization errors, and a test in which an ingress's certificate connects to a relay port
stopped the replica. The price is that a bug on a firm's connection can leave that session's state inconsistent.

## Names

A lookup for each connection makes a failover depend on the name server, which resolving once did not. Each attempt
therefore uses the last known address at once, and refreshes it in the background.

## Logging

An asynchronous logging library would add to the start of every command. The node replaces standard error with a bounded
queue instead. Formatting stays on the calling thread; only the write moves.
