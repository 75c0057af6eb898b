"""`kinetic plan`."""

import json
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer
from typer import Argument, Option

from kinetic.commands.training import JsonOption
from kinetic.monitor.units import format_bytes, format_duration

if TYPE_CHECKING:
    from kinetic.api import JobPlan


def plan_command(
    job_file: Annotated[Path, Argument(metavar="JOB.toml")],
    machine_count: Annotated[int, Option("--machines", min=1)],
    process_count: Annotated[int, Option("--processes", min=1, help="Workers on each machine, with a core each.")] = 1,
    overrides: Annotated[
        list[str] | None, Option("--set", metavar="TABLE.KEY=VALUE", help="Override a setting.")
    ] = None,
    memory: Annotated[str | None, Option(help="Of each machine, such as 16GiB.", show_default="this one's")] = None,
    outage_seconds: Annotated[
        float | None, Option(help="The outage of a stage to train through.", show_default="90, or less in a short job")
    ] = None,
    round_trip_ms: Annotated[float, Option(help="Between two machines.")] = 0.2,
    megabytes_per_second: Annotated[float, Option(help="The bandwidth of each worker, each way.")] = 1000.0,
    message_ms: Annotated[float, Option(help="The network's processor time for a message, at each end.")] = 0.02,
    megabyte_ms: Annotated[float, Option(help="The same for each megabyte.")] = 1.0,
    slowdown: Annotated[float, Option(help="How many times as long the machines take as this one.")] = 1.0,
    is_json: JsonOption = False,
) -> None:
    """Measure the model here, and print its settings and expected rate on a number of machines."""
    from kinetic import api

    assumptions = api.Assumptions(
        round_trip_ms=round_trip_ms,
        megabytes_per_second=megabytes_per_second,
        message_ms=message_ms,
        megabyte_ms=megabyte_ms,
        slowdown=slowdown,
    )
    plan = api.plan_job(
        job_file,
        machine_count,
        process_count=process_count,
        overrides=overrides or (),
        memory=memory,
        outage_seconds=outage_seconds,
        assumptions=assumptions,
    )
    typer.echo(msgspec.json.encode(plan).decode() if is_json else format_plan(plan))


def format_plan(plan: "JobPlan") -> str:
    """Return TOML: the settings, after comments with the figures."""
    expected, link = plan.expected, plan.assumptions
    lines = ["Stages  First layer   Parameters  Replicas  Batch ms  Optimizer ms   Step ms"]
    for index, stage in enumerate(plan.stages):
        cost, first_layer = stage.cost, "" if stage.first_layer is None else stage.first_layer
        if index and plan.stages[index - 1] == stage:
            lines[-1] = f"{lines[-1][:6].split('-')[0].strip()}-{index}".ljust(6) + lines[-1][6:]
            continue
        lines.append(
            f"{index:<6} {first_layer:>12} {cost.parameter_count:>12,} {stage.replica_count:>9} "
            f"{1000 * (cost.forward_seconds + cost.backward_seconds):>9.2f} {1000 * cost.step_seconds:>13.2f} "
            f"{1000 * stage.step_seconds:>9.2f}"
        )
    lines += ["", "Microbatches a step  Steps/s  Microbatches/s  Limit"]
    lines += (
        f"{'*' if item == expected else ' '}{item.microbatches_per_step:>18} {item.steps_per_second:>8.3g} "
        f"{item.microbatches_per_second:>15,.1f}  {item.limit}"
        for item in plan.options
    )
    lines += [
        "",
        f"Expected: {plan.frames_per_second:,.0f} frames/s, and {format_duration(plan.job_seconds)} for the job, "
        f"with {plan.spare_count} spares.",
        f"Earlier stages train through {plan.outage_seconds:.0f} s of a stage's outage.",
        f"A worker needs {format_bytes(plan.memory_bytes)} of memory"
        + (f", and {format_bytes(plan.disk_bytes)} of disk for its buffer." if plan.disk_bytes else "."),
        f"Assumed: a round trip of {link.round_trip_ms:g} ms, {link.megabytes_per_second:g} MB/s, "
        f"{link.message_ms:g} ms a message, {link.megabyte_ms:g} ms a megabyte, and a slowdown of {link.slowdown:g}.",
        *(f"Warning: {warning}" for warning in plan.warnings),
    ]
    lines, table = [f"# {line}".rstrip() for line in lines], ""
    for name, value in plan.settings.items():
        lines += [] if name.startswith(f"{table}.") else ["", f"[{(table := name.partition('.')[0])}]"]
        lines.append(f"{name.partition('.')[2]} = {json.dumps(value)}")
    return "\n".join(lines)
