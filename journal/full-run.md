# The engine with standbys on many machines

## Questions, written before each cluster

One machine cannot answer these: 120 workers on 32 cores wait for cores and not for the network, so the lag verdict sees contention
everywhere, and the simulator has no cost of a message in the kernel.

1. **6 x 20 on 120 machines.** What share of the lag-free goodput remains with five slow hosts, and with a slow stage that moves every 2 s?
   The simulator says 92% for the first, and release 0.3.1 kept 44% and 25 to 53%. What do idle standbys cost at 20 replicas, and which step size
   keeps 8,000 microbatches a second? The answers set the full run's job file.
2. **6 x 20 again.** The first cluster showed that its hosts' ordinary stalls make the default collapse ([noisy-hosts.md](noisy-hosts.md)). Its recorded stalls
   can rank the detector's thresholds, but not the cost of a handover, a new table or a standby. Which of the candidate changes restore the rate, each by itself?
3. **The rehearsal, on 120 machines in two zones.** Do retransmission timeouts or changes of the routing table cause the remaining late batches? Does any step size
   give the 6,000 microbatches a second under lag without which 2 billion frames do not fit in 25 minutes? What does a chain of 48 stages lose against one of 6?
   The same machines answer three questions that need separate links: the default placement in two zones 40 ms apart, the share of bare passes at 3 x 20,
   and the rate of PyTorch's pipeline.
