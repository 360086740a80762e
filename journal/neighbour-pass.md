# The cost of ordering a batch

## Problem

`BatchOrderer` runs on the leader's only sequencing thread, so its time per order limits the rate.
The first JMH run (`BatchOrdererBenchmark`) gave 25 to 47 ns an order, against 4 to 7 ns for the
radix sort alone. The neighbour pass was the rest: one lookup per order in a 1.4 MB margin table.

## Options

Nanoseconds per order for batches of 2,048 from 600 Zipf gateways; best of 25 runs over 524,288
orders, on a machine that was busy with other work. With jitter up to 5 µs the pass moves 11% of the
entries, and with jitter up to 40 µs it moves 40%.

| Version | Jitter to 5 µs | Jitter to 40 µs |
|---|---|---|
| Radix sort alone | 3.9 | 3.8 |
| Insertion pass that skips the table when the gap exceeds both movement bounds | 21.2 | 29.2 |
| Branch-free scan that appends candidate indices to a list | 25.1 | 31.6 |
| **Branch-free scan that sets bits in a mask** | **14.2** | **24.2** |

- The movement-bound filter saved lookups, but added a second unpredictable branch.
- The candidate list was no faster, which we had not expected. Its scan alone took 11 ns an order.
  Each store's address depends on the preceding table lookup, and our guess is that this keeps the
  cache misses from overlapping. The mask keeps that dependency in a register.
- `Arrays.sort` alone took 44 to 46 ns an order at this size in one JMH run, and 10 to 11 ns in
  another, on JDK 25 on a second machine. In that second run, which was noisy, the whole of
  `orderKeys` took 33 to 35 ns.

What remains is one mispredicted branch and one dependent lookup for each entry that moves.

Equal entries, as a basket produces them, move as one block. Otherwise two large baskets within one
margin would cost the product of their sizes.
