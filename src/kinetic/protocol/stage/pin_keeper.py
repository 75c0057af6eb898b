"""A leader's changes of pins that take no commit: the common cut, the sample, and the release of unrequested pins."""

from msgspec.structs import replace

from kinetic.protocol.context import Context
from kinetic.protocol.records import Sample
from kinetic.protocol.replica.history import WeightsHistory
from kinetic.protocol.stage.allocator import Allocator
from kinetic.protocol.stage.commit_record_writer import CommitRecordWriter
from kinetic.protocol.stage.committer import Committer
from kinetic.protocol.stage.followers import Followers
from kinetic.protocol.stage.pins import release_unrequested_pins
from kinetic.protocol.stage.recomputation import find_common_cut
from kinetic.protocol.stage.stepper import Stepper
from kinetic.protocol.stage.store_poller import StorePoller


class PinKeeper:
    def __init__(
        self,
        context: Context,
        writer: CommitRecordWriter,
        committer: Committer,
        poller: StorePoller,
        followers: Followers,
        history: WeightsHistory,
    ) -> None:
        self._context, self._plan, self._host = context, context.plan, context.host
        self._writer, self._committer, self._poller = writer, committer, poller
        self._followers, self._history = followers, history

    def list_pinned_cuts(self) -> list[int]:
        """Return the cuts of the pins that are saved or being saved, except those that are being released."""
        record = self._writer.proposed
        saved_cut = record.commit.state.pinned_cut if record.commit else 0
        unsaved_cuts = {state.pinned_cut for state in self._committer.list_unsaved_states()} - {saved_cut}
        return [pin.state.pinned_cut for pin in record.pins] + sorted(unsaved_cuts)

    def can_place_advance_cut(self) -> bool:
        is_blocked = self._committer.stall or self.is_space_low() or not self._committer.can_queue
        return self._plan.advance_pin_count > 0 and not is_blocked and self._committer.can_save()

    def has_low_disk(self) -> bool:
        """Return `has_low_disk`, which passes from stage to stage up to the first, whose record every stage reads."""
        has_later_stage = any(stage > self._context.stage for stage in self._poller.low_disk_stages)
        return has_later_stage or any(follower.report.load.is_disk_low for follower in self._followers.members)

    def is_space_low(self) -> bool:
        """Return whether any disk of the job is low on space. Each of them can hold pins of this stage."""
        return bool(self._poller.low_disk_stages) or self.has_low_disk()

    def release_unrequested_pins(self, unsaved_requested_cut: int) -> None:
        record = self._writer.proposed
        if first_record := self._poller.first_record if self._context.stage else record:
            request, cut = self._poller.control.checkpoint_request, unsaved_requested_cut
            released = release_unrequested_pins(record, first_record, request, cut, self._poller.polled_cut)
            if pin_count := len(record.pins) - len(released.pins):
                self._host.log_event(f"a disk is low on space, so {pin_count} unrequested pins are released")
                self._writer.propose_commit_record(released)

    def update_common_cut(self, allocator: Allocator | None) -> bool:
        """The first stage finds it, and the others copy it. Return whether further batches are complete."""
        record, others = self._writer.proposed, self._poller.list_following_records()
        if self._context.stage:
            cut = self._poller.first_record.common_cut if self._poller.first_record else None
        elif len(others) == self._plan.stage_count - 1:
            pins = tuple(pin for pin in self._writer.confirmed.pins if record.find_pin(pin.state.pinned_cut))
            cut = find_common_cut(self._plan, [replace(self._writer.confirmed, pins=pins), *others])
        else:
            return False
        if cut is not None and (record.common_cut is None or cut > record.common_cut):
            self._writer.propose_commit_record(record := replace(record, common_cut=cut))
        if not allocator:
            return False
        allocator.update_history_limit([replace(record, history_limit=self.compute_history_limit()), *others])
        return allocator.set_common_cut(record.common_cut or 0)

    def compute_history_limit(self) -> int:
        return (self._writer.confirmed.common_cut or 0) + self._history.step_count_max * self._plan.batches_per_step

    def update_sample(self, allocator: Allocator, stepper: Stepper) -> None:
        record, sample_id = self._writer.proposed, self._poller.control.sample_id
        if not sample_id and record.sample:
            self._writer.propose_commit_record(replace(record, sample=None))
        elif sample_id and not (record.sample and record.sample.id == sample_id) and self._committer.can_save():
            cut = max(stepper.cuts, default=0) or allocator.announce_cut(
                self._followers.members, self.list_pinned_cuts()
            )
            self._writer.propose_commit_record(replace(record, sample=Sample(sample_id, cut)))
