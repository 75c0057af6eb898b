# The coordination stores

Figures are single runs on 4 cores of a busy 32-core AMD EPYC virtual machine, on ext4 without a journal.

## Embedded store: revision files instead of SQLite

**Problem.** The starting design was one SQLite file. Lag injection stops processes with SIGSTOP at arbitrary
instructions for up to 90 s, and a stopped process keeps its file locks. One stopped leader would then block every
stage's commits, including the swap with which its own successor fences it.

**Experiment.** A process that swaps one key in a loop was stopped 20 times at random moments; each time another process
tried the same key and a different key, with a 100 ms busy timeout. Separately, 50 processes each swapped 3 KB 20 times a
second for 5 s. SQLite ran in WAL mode with `synchronous=FULL` and its default busy handler (1 s timeout).

| Option | Same key blocked | Other key blocked | Swap p50 / p99 / max (ms) | CPU per swap (ms) |
|---|---|---|---|---|
| One SQLite file | 19 of 20 | 19 of 20 | 0.6 / 231 / 1,005 (1 timeout) | 0.5 |
| One SQLite file per key | 17 of 20 | 0 of 20 | 1.4 / 26 / 104 | 0.8 |
| Revision files with link(2) | 0 of 20 | 0 of 20 | 9.3 / 107 / 169 | 1.7 |

All three completed the 5,000 swaps on schedule. Without contention a revision-file swap takes 1.4 ms (0.6 ms of CPU,
the largest part in its two fsync calls), and listing 50 keys takes 4 ms.

**Choice.** Revision files. They cost twice the CPU of SQLite per key and have the worst median, but they are the only
option in which a stopped leader cannot block its own failover. A store server process was not built: it would be a
master that lag injection can stop.

**Designs rejected on paper.**

- Linking revision r + 1 and deleting old revisions has an ABA fault: a writer that is stopped before its link can
  recreate a deleted revision and report success. Checking afterwards for a later revision does not help, because that
  cannot distinguish a stale link from a valid one that was superseded at once. The fix is to delete a stale writer's
  *source* file before the target name becomes free.
- Keeping the last N revisions only moves the fault: a leader writes 1,800 revisions in 90 s, and pauses have no bound.
- A published revision is visible before its directory is synced, so a reader could report as saved a version that a
  power loss then undoes. An fsync on every read would be costly with 960 readers. The file's link count marks the
  window, and readers sync only inside it.

**Test.** `tests/unit/test_store_embedded.py` interrupts a swap before every executed line and runs concurrent swaps there.
It fails when the verification before the link is removed (2 cases) and when other writers' pending files are not
deleted (6 cases). A real power loss was not tested here.

## etcd

- **Compaction by revision count.** A time-based rule needs a remembered (time, revision) pair, which is lost whenever the
  compacting process changes, so frequent failovers would disable it. Keeping the newest 30,000 revisions needs no
  state. With default etcd 3.4.23, 250 swaps of 3 KB a second and a compaction every 30 s, the database grew by 30 MiB
  every 30 s, reached 150 MiB at 180 s and stayed there until the end at 420 s (105,000 swaps, no errors; swap p50
  3.3 ms, p99 13 ms, maximum 46 ms). Compaction applies to the whole etcd cluster, not only to the job's prefix.
- **Who compacts.** In 0.2.0 it was the first stage's leader, on a 30 s timer. With that stage down, the other 47 leaders
  filled the quota with heartbeats. A timer in every leader would work, but makes 48 times the requests and keeps the
  policy in the worker. Now the client whose swap gets a multiple of 2,003 compacts: revisions are unique in the
  cluster, so that selects one live writer without an election or a timer. A lost response skips one turn.
- **Users who may not compact.** Since 3.5.28 (CVE-2026-33413) compaction needs the root role, and 0.2.0 only logged the
  refusal. Deleting keys or using leases does not help, because only compaction frees revisions. So the job needs either
  the role or etcd's own auto-compaction, which no API reports. A setting that declares it would be trusted blindly. The
  store instead reads an old revision: if it may not compact and revision max(1, newest - 250,000) is still readable, it
  refuses, at start and at each later turn. The cost is one `etcdctl compact` by hand on a new etcd. 250,000 leaves room
  for auto-compaction's 5-minute period (75,000 revisions at the target size) and is about half of the default quota.
- **Logins.** A login costs etcd one bcrypt hash, which is not cancelled when the client times out (`Authenticate` in
  `server/etcdserver/v3_server.go`). With the 1 s request timeout, simultaneous clients therefore added work faster than
  it ended. With 320 clients and etcd sharing 2 cores, 0.2.0 logged in none in 45 s. Now a login waits for up to 60 s,
  one thread of a process logs in for all, and a `/version` request with the normal timeout comes first, so that a frozen
  member still costs only 1 s: all 320 were in after 13.2 s. Backoff with jitter was not tried, since it needs a delay
  that fits both 4 and 2,000 clients.
- **Retries.** A read tries every member. A swap moves to the next member only if the TCP connection was never made or
  the login failed. After anything else it may have been applied, and a repeat would report a failed comparison, so it
  raises `StoreUnavailableError` and the next call starts at the next member.
- **Client certificates.** With etcd authentication enabled, the gateway refuses a client certificate that has a common
  name (`server/embed/serve.go` in etcd). Such clusters need a certificate without one, plus a user name and password.
- Only etcd 3.4.23 was run. 3.5 and 3.6 are untested, and the tests imitate their refusal to compact at the HTTP layer.

## The rules of release 0.4.0

F is the failure timeout.

Workers need only get, list and compare-and-swap. A new machine also deletes the oldest unused `workers/*` records.
Only leaders, spares and the holders of versions use the store regularly, so its traffic grows
with stages, not replicas. In each F, about two workers and four spares read the whole job and run the [balancer](../docs/cluster.md#elastic-jobs), which swaps the `pool` record. Leaders poll it and tell their followers. A cluster uses etcd. One machine uses immutable revision files in the run directory, which a
stopped process cannot lock.

Every request is conditional on the job record's run id. A worker's is also conditional on its resume id and its **epoch**, which
the handshake between workers compares too, and on a key that names the etcd process which executes it. That key exists for the
process that created the job, and a process that has one adds those of its peers. A restored etcd is a new process without a
key, so it gets no request of a worker until it is [rebuilt](../docs/recovery.md).

### Roster

Leaders add the disks of their candidates to the roster, and the first stage's leader removes absent ones. A change only
adds or only removes, and takes effect once Q domains of the previous roster have synced it. Q is max(1, min(D, n - D + 1)) for n domains
with a running member and D `durable_copies`. Each disk of the roster has a key in the store, and a swap that lists a further disk in a commit is conditional
on that key. So neither a commit nor an election reads the roster.

A failure domain's name ends with its **zone**. With `durable_zones = 2`, the swap of a commit in one zone is conditional on a flag in the roster's record, which is set
while all members are in one zone. With three zones and no such commit, a change needs two zones, and so a recovery can do without one.

### Rebuilding the store

All workers restart and register, and one coordinates. Another starts again if it is silent for 2 F.

1. Mark the store as recovering, and then add the key of its process.
2. Ask every disk for its roster and its files, whose own checksums it verifies. Wait until fewer than Q domains of the newest roster are missing.
3. Choose the epoch: a term 10,000 to 20,000 above every term seen. Each disk syncs it, refuses lower terms from then on, and reports again.
4. Take each stage's valid file with the highest id, acknowledged or not, and save it in D domains as commit (epoch, 0). A disk that has it adds a hard link.
5. Write the roster to all but Q - 1 of its domains, then the commit records, and clear the mark.

A stage commits at least once in 5,000 terms and stops at 10,000, so no term or tag is ever reused.
