"""Says in one sentence each how late the gradients are, whether the loss has suffered, and what time was lost."""

from kinetic.learning.divergence import LossHistory
from kinetic.monitor.status.schema import RunStatus
from kinetic.monitor.units import format_duration

_LISTED_CAUSE_COUNT = 3
_OTHER_SHARE_MIN = 0.1  # of the wall time; less is within the noise of the lag-free rate


def describe_gradient_delay(status: RunStatus) -> str | None:
    if not status.is_training or status.rule == "backprop" or len(status.stages) == 1:
        return None
    delay_steps = status.gradient_delay_steps
    text = f"True gradients are up to {delay_steps:,} {'step' if delay_steps == 1 else 'steps'} late"
    stage = None if status.bottleneck_stage is None else status.stages[status.bottleneck_stage]
    if stage and (stage.backlog_steps or stage.stage_at_fault == stage.stage):
        return f"{text}, behind stage {stage.stage}, which {status.bottleneck_reason}."
    return f"{text}; no stage has a backlog."


def describe_lost_time(status: RunStatus) -> str | None:
    if not (lost := status.lost_time):
        return None
    text = f"Time lost of {format_duration(lost.wall_seconds)}: {'roughly ' if lost.is_rate_uncertain else ''}"
    text += f"{format_duration(lost.lag_seconds)} to lag, {format_duration(lost.failure_seconds)} to failures"
    if lost.other_seconds > max(1.0, _OTHER_SHARE_MIN * lost.wall_seconds):
        text += f", {format_duration(lost.other_seconds)} without a known cause"
    for label, causes in (("stage", lost.stages), ("machine", lost.hosts)):
        if names := [
            f"{label} {cause.host or cause.stage} {format_duration(cause.total_seconds)}"
            for cause in causes[:_LISTED_CAUSE_COUNT]
            if cause.total_seconds >= 1
        ]:
            text += f"; {', '.join(names)}"
    return text


def describe_loss(status: RunStatus | LossHistory) -> str | None:
    if status.best_loss is None:
        return None
    if not status.loss_excess:
        return f"The training loss is near its best of {status.best_loss:.4g}."
    loss = status.best_loss + status.loss_excess
    return f"The training loss has stayed at {loss:.4g}, clearly above its best of {status.best_loss:.4g}."
