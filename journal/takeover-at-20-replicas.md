# Lag at 10 and 20 replicas a stage

## Questions for separate machines

32 cores cannot run 120 workers at a core each, so a slowed worker gives its time to the others. The simulator, with a model of one-core machines, suggests
that overloaded hosts of standbys and a series of routing tables cost most. Only about 120 machines can show:

1. Which of the candidate changes raise the goodput of 6 x 20 and 12 x 10 under a slow stage and slow hosts, and where a takeover's time goes?
2. What do the kept changes gain against release 0.4.0, alternately on the same machines?

Only a chain of 48 stages with 10 replicas or more can then show the third, once the rate at 120 machines has clearly improved:

3. Where does the main job's time go, and in how many machine-seconds does it reach the loss of 0.072?
