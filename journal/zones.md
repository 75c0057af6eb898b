# Zones

**Problem.** Workers took any slot, so in two zones every stage had replicas in both, and every step waited for their round trip. Copies went to
the nearest stages' disks, so the loss of a zone lost saved steps.

## Rates

`python -m benchmarks.zones MODE` on 32 quiet vCPUs of an AMD EPYC: 6 x 4, width 64, 32 microbatches of 256 frames a step, TLS, two network
namespaces 40 ms apart. Each cell is one run of 8 s, after the placement has settled. Every audit was clean. The runs have trained for different
times, so their training losses compare nothing.

| Mode | Microbatches/s | Share | Last change of a replica, s after the start | Training loss |
|---|---|---|---|---|
| `near`: no distance | 2,042; 2,020 | | 32; 7 | 1.35; 1.34 |
| `undeclared` | 224 | 11% | 9 | 2.99 |
| `manual`: `--stage`, without `--zone` | 1,824 | 90% | 8 | 1.41 |
| **`declared`** | 1,891; 1,795 | 93%; 88% | 23; 29 | 1.28; 1.26 |
| `staggered`: the second zone joins a running job | 1,942 | 96% | 19 | 1.28 |
| `durable`: `durable_zones = 2` | 2,063 | 102% | 24 | 1.26 |

The last four rows differ by about the noise. On 120 machines, before the window and the echoes below, the default kept 62% in a window that still had three misplaced
workers ([full-run.md](full-run.md)). That run has not been repeated.

## Placement

| Option | Verdict |
|---|---|
| A zone field in members, replies, reports and rosters | Not built. The zone is the end of the failure domain's name, which all of them already have. |
| A stage may span the zones' boundary | No. One such stage sets the whole chain's rate. The price is the rounding to whole stages, and a zone that is too small stays idle. |
| Wait for a census before the first claim | Not built. Each of 960 workers would list 960 records, and a single zone would wait too. |
| Fill whole stages from both ends | Not built. A pool below its full size would leave stages without a worker. |
| **Divide by the holders so far, and let the balancer move the rest** | Chosen. |

The real slot logic against fluid stages, at 48 x 20, two seeds:

| Event | Seconds until each stage is in one zone and balanced | Moves |
|---|---|---|
| Two zones start together; three | 19, 7; 7, 7 | 26, 3; 45, 32 |
| A second zone joins 480 workers | 27, 27 | 247, 248; the least is 240 |
| One of two zones is lost, and each watcher moves itself | Over 90 in two of three seeds | |
| The same, and the balancer serves all lost stages at once | 31, 34 | 230, 240 |

A worker chooses its standbys when it starts. One that stays after a second zone has joined can keep standbys of that zone's stages. Leaders activate those only for a stage
without a replica.

**The window.** Three steps in 40 ms allow 75 steps a second. A sender now adds the steps of one round trip, from its echoes to the other zone. With passes of 1 ms, a
simulated job makes over 1.8 times the steps. The runs above have about 60 steps a second, so they do not show this gain. **Echoes** from another zone also counted
as evidence of a slow interface, and four in a row were a verdict. A unit test shows that; its cost in a run was not measured.

## A copy in another zone

| Option | Verdict |
|---|---|
| Always require two zones | No. A job in two zones would keep its data after the loss of one, but could not continue. |
| Each leader gives up on the other zone after a timeout | No. A recovery could never do without a zone, since that zone might have continued alone. |
| **A flag in the roster's record, on which single-zone commits are conditional** | Chosen. With three zones the flag is off, and a recovery needs only two. |

With two zones, continuing alone and recovering alone exclude each other, so the loss of one together with the store needs `--accept-loss`. A leader whose permission has
expired loses its term and its unsaved steps, as when a disk has left the roster. A zone counts as present only through replicas, so a small one shares the last stage.

`python -m tests.simulation.zones 0 150` had no violation, with 72 lost zones, 16 of them with the store. An earlier form of that test also restarted the surviving
workers, and the recovery then waited, as [it must](../docs/recovery.md#when-a-recovery-waits) for disks that may be snapshots.

**Missed at first (bug 700).** Spares are outside the roster, so a zone with three machines could have one roster domain, fewer than Q, and after the other zone's loss no
disk could join. Q is now at most the domains outside the largest zone. A lower Q is safe, since each roster carries its own; a recovery then tolerates fewer missing domains.

## A zone that joins late (bug 702)

A real job of 2 x 2 failed in CI: the second zone's two workers stayed spares for 180 s. The first diagnosis, that it takes one replica a stage, was too narrow.
The balancer had measured unequal costs, and so had moved both vacant slots to the first stage. The new zone's stage had no slot, its last replica of the old zone could not leave,
and a spare got a new slot only for a gain in speed, which needed that replica's move. Costs of 4 and 1 reproduce it in 8 of 8 simulated pools.

| Option | Verdict |
|---|---|
| Move a stage's last replica too | No. The stage would roll back, and wait for its new worker. |
| Count the stage as empty, so that the gain is infinite | Not built. One stage that cannot be served would block every other move. |
| Only let a spare replace a live worker, as for a missing failure domain | Not alone: it gives copies, but leaves the zone's other workers idle. Kept for jobs whose stages cannot grow. |
| **Admit a zone's spares up to `cluster.replicas` a stage, without a gain** | Chosen. The old replica is then no longer the last, and leaves in the next division. |

Only four spares watch the job, so the oldest of each zone now come first. Otherwise a late zone behind four older spares would never replace a worker.
