# The full job

## Question

One machine shows that edges forward stripes correctly, but only for a few edges at a low rate: 77 edges at 73 MB/s need about 600 cores.
So: **do 77 forwarding edges deliver 2 million orders a second to 1,000 participants, with no needless action, and where is the bottleneck if not?**
The prototype's last host had a p99 of 123 ms with 13 participants on each edge, so the first cluster has that density: 91 hosts, of which 14 carry the order path.
