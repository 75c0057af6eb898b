"""Record a cluster job's progress as JSON Lines until it is complete, then its held-out loss curve.

python -m benchmarks.multi_machine.timeline JOB.toml OUTPUT.jsonl [--duration-s 120] [--snapshots 20]
"""

import argparse
import json
import time
from collections import Counter
from pathlib import Path

from pyroaring import BitMap

from benchmarks.snapshots import SnapshotRecorder
from kinetic.errors import ConfigError, KineticError, StoreUnavailableError
from kinetic.job.evaluation import create_evaluator
from kinetic.job.run import Run
from kinetic.protocol.ledger import count_microbatches, decode_ids


def open_run(job_file: Path) -> Run:
    while True:
        try:
            return Run(job_file)
        except (ConfigError, StoreUnavailableError):
            time.sleep(0.2)


def read_sample(run: Run) -> dict:
    records = run.read_commit_revisions()
    commit_records = {stage: commit_record for stage, (commit_record, _) in records.items()}
    states = [commit_record.commit.state for commit_record in commit_records.values() if commit_record.commit]
    ledgers = [decode_ids(state.applied) for state in states]
    is_started = len(states) == run.plan.stage_count
    replicas = [replica for commit_record in commit_records.values() for replica in commit_record.replicas]
    with_predictor = [commit_record for stage, commit_record in commit_records.items() if run.plan.has_predictor(stage)]
    return {
        "time": round(time.time(), 2),
        "is_started": is_started,
        "is_complete": run.is_complete(commit_records),
        "saved_microbatches": count_microbatches(run.plan, BitMap.intersection(*ledgers * 2)) if is_started else 0,
        "first_stage_microbatches": count_microbatches(run.plan, ledgers[0]) if is_started else 0,
        "saved_steps": [state.step for state in states],
        "steps": [commit_record.step for commit_record in commit_records.values()],
        "staleness_steps": max(
            (commit_record.step - commit_record.feedback_step for commit_record in with_predictor), default=0
        ),
        "loss": commit_records[max(commit_records)].metrics.get("loss") if is_started else None,
        "terms": [commit_record.term for commit_record in commit_records.values()],
        "replica_counts": [len(commit_record.replicas) for commit_record in commit_records.values()],
        "guest_count": sum(replica.member.is_standby for replica in replicas),
        "lagging_stages": [stage for stage, commit_record in commit_records.items() if commit_record.is_lagging],
        "delay_steps": commit_records[0].metrics.get("delay_steps") if is_started else None,
        "pauses": Counter(replica.pause for replica in replicas if replica.pause),
        "buffer_bytes": max((replica.buffer_bytes for replica in replicas), default=0),
        "peak_rss_bytes": max((replica.load.peak_rss_bytes for replica in replicas), default=0),
        "forward_count": sum(replica.forward_count for replica in replicas),
        "interim_count": sum(replica.interim_count for replica in replicas),
        "restart_count": sum(replica.restart_count for replica in replicas),
        "replay_count": sum(replica.replay_count for replica in replicas),
        "messages_sent": sum(replica.load.messages_sent for replica in replicas),
        "bytes_sent": sum(replica.load.bytes_sent for replica in replicas),
        "store_revision": max((revision for _, revision in records.values()), default=0),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("job_file", type=Path)
    parser.add_argument("output", type=Path)
    parser.add_argument("--period-s", type=float, default=1.0)
    parser.add_argument("--duration-s", type=float, default=float("inf"))
    parser.add_argument("--snapshots", type=int, default=0, help="saved weights to evaluate after the run")
    options = parser.parse_args()
    deadline = time.monotonic() + options.duration_s
    with open_run(options.job_file) as run, options.output.open("w", buffering=1) as output:
        recorder = SnapshotRecorder(run, 0.0, options.snapshots)
        while time.monotonic() < deadline:
            try:
                sample = read_sample(run)
                print(json.dumps(sample), file=output)
                if options.snapshots:
                    recorder.record_commits(run.read_commit_records())
                if sample["is_complete"]:
                    break
            except KineticError as error:
                print(error)
            time.sleep(options.period_s)
        evaluate = create_evaluator(run.config, run.import_paths)
        for saved_at, parameters in recorder.snapshots:
            loss = evaluate(parameters, None)["loss"]
            print(json.dumps({"time": round(saved_at, 2), "held_out_loss": loss}), file=output)


if __name__ == "__main__":
    main()
