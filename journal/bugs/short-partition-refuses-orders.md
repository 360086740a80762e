# Open: a short partition of every ingress refuses a second of orders

Found by an independent model tester, on real processes.

**Symptom.** A partition of 350 ms between all ingresses and the replicas refused 2,159 to 2,863 punctual orders as `OVERLOADED`, at 2,000 a second, in eight of eight runs. One of 500 ms refused about 2,740, and one of 700 ms 1,075 in one of two runs. Partitions of 180 and 1,500 ms refused none.

**Cause.** The workers close their links after 300 ms, and their SYN is lost. After the partition the leader sees the reset, and evicts them within about 60 ms, although no other worker can take over. They reconnect only when the SYN is retransmitted, after 1 s.

**Fix.** None was attempted.

**Test.** `EvictionTest.shortPartitionOfOnlyIngressRefusesNoOrder`, an expected failure. It stands in for the lost SYN with a partition of 1.3 s and a reset at 350 ms, and passes without that reset.
