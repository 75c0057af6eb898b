# The engine with standbys on many machines

## Questions, written before each cluster

One machine cannot answer these: 120 workers on 32 cores wait for cores and not for the network, so the lag verdict sees contention
everywhere, and the simulator has no cost of a message in the kernel.

1. **6 x 20 on 120 machines.** What share of the lag-free goodput remains with five slow hosts, and with a slow stage that moves every 2 s?
   The simulator says 92% for the first, and release 0.3.1 kept 44% and 25 to 53%. What do idle standbys cost at 20 replicas, and which step size
   keeps 8,000 microbatches a second? The answers set the full run's job file.
