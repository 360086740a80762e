# The order path between hosts

## Question

One 32-core machine carries 2 million orders a second without an automatic action. It cannot say whether separate hosts do, with their
slower links, steal time and uneven speeds. Packet timestamps, the logged topology, the endpoint selector, the placement function and the
new shedding have run only on loopback. The full job needs all of them, whatever the feed's format.

So: **does the full job's order path hold its rate between hosts, with no needless action, and survive its three faults?** That path takes
a coordinator, three replicas, five ingresses and five hosts of gateways. `bench-deploy` plans five ingresses from 25 hosts on. The audience
is reduced to 12 participants, since the feed cannot yet reach 1,000 at this rate.
