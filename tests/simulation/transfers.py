"""A process's service for version files. Its transfers use links, so they share their bandwidth and their failures."""

from functools import partial

from msgspec.structs import replace

from kinetic.protocol.host import CheckResult, CopyResult
from kinetic.protocol.records import NO_COMMIT_ID
from kinetic.protocol.recovery.state import DiskReport, VersionFile
from kinetic.protocol.version_format import compute_checksum, verify_version
from tests.simulation.model import Blob

_FILE_WEIGHTS_RATIO = 6  # float32 weights and two moments, against bfloat16 weights
_DISK_BYTES_PER_SECOND = 5e8


def get_file_bytes(scenario):
    return _FILE_WEIGHTS_RATIO * scenario.weights_bytes


class FileService:
    def __init__(self, cluster, process):
        self._cluster, self._process = cluster, process
        self._file_bytes = get_file_bytes(cluster.scenario)
        self.snapshots = {}  # by stage, the key and the data of the version that is being committed

    def accept_link(self, link, message):
        def send_reply(value):
            link.send(Blob(value, self._file_bytes if type(value) is bytes else 100))

        name, *arguments = message
        getattr(self, name)(*arguments, send_reply)

    def copy_version(self, address, request, on_result):
        def handle_reply(result):
            result = result or CopyResult(error="the link has closed")
            on_result(
                replace(
                    result,
                    is_snapshot_lost=bool(result.error) and not (request.sources or request.stage in self.snapshots),
                )
            )

        self._call_service(address, ("serve_copy", request, self._process.address), handle_reply)

    def acknowledge_version(self, address, stage, commit_id):
        """The message takes the time of the holder's fsync, and is lost if the holder ends meanwhile."""

        def finish_write():
            if holder.is_alive and not (holder.is_paused or holder.disk.is_full):
                holder.disk.record_acknowledgement(stage, commit_id)

        network = self._cluster.network
        if (holder := network.processes.get(address)) and not network.is_blocked(self._process.address, address):
            holder.scheduler.call_later(self._cluster.scenario.fsync_seconds, finish_write)

    def check_versions(self, address, stage, checksums, on_result):
        self._call_service(address, ("serve_check", stage, checksums), on_result)

    def serve_check(self, stage, checksums, on_result):
        disk = self._process.disk
        valid_ids = [
            commit_id
            for commit_id, sha256 in checksums
            if compute_checksum(disk.files.get((stage, commit_id), b"")) == sha256
        ]
        self._call_later(0, on_result, CheckResult(disk.worker_id, disk.host, valid_ids, self._process.is_leaving))

    def survey_disk(self, address, epoch, lists_pins, on_result):
        self._call_service(address, ("serve_survey", epoch, lists_pins), on_result)

    def inspect_disk(self, address, on_result):
        self._call_service(address, ("serve_survey", 0, False), on_result, is_client=True)

    def serve_survey(self, epoch, lists_pins, on_result):
        disk, previous = self._process.disk, self._process.disk.state
        if disk.is_full and epoch > previous.epoch:
            self._call_later(0, on_result, None)
            return
        disk.state = previous.raise_epoch(epoch)
        versions = [
            VersionFile(stage, commit_id, compute_checksum(data), *result)
            for (stage, commit_id), data in sorted(disk.files.items())
            if (result := verify_version(data))
        ]
        pins = tuple(file for file in versions if lists_pins and file.can_be_pin)
        files = list(disk.files), list({file.stage: file for file in versions}.values()), pins
        report = DiskReport(
            disk.worker_id,
            disk.host,
            previous.epoch,
            previous.roster,
            False,
            *files,
            previous.is_restored,
            previous.saved_steps,
            previous.ended_epoch,
            self._process.is_current,
            dict(disk.logged_ids),
        ).add_process(self._process.epoch, self._process.continuity, self._process.now)
        self._call_later(self._process.machine.read_seconds, on_result, report)

    def write_roster(self, address, roster, on_result):
        self._call_service(address, ("serve_roster", roster), on_result)

    def serve_roster(self, roster, on_result):
        def finish_write():
            disk = self._process.disk
            if state := not disk.is_full and disk.state.add_roster(roster):
                disk.state = state
                self._cluster.roster_checker.record_write(disk, roster)
            on_result(disk.worker_id if state else None)

        self._call_later(self._cluster.scenario.fsync_seconds, finish_write)

    def fetch_file(self, key, sha256, addresses, on_data):
        def handle_reply(data):
            if data and compute_checksum(data) == sha256:
                on_data(data)
            else:
                self.fetch_file(key, sha256, addresses[1:], on_data)

        if addresses:
            self._call_service(addresses[0], ("serve_read", key), handle_reply)
        else:
            self._call_later(0, on_data, None)

    def serve_read(self, key, on_data):
        self._call_later(self._process.machine.read_seconds, on_data, self._process.disk.files.get(key))

    def serve_snapshot(self, key, on_data):
        snapshot = self.snapshots.get(key[0])
        self._call_later(0, on_data, snapshot[1] if snapshot and snapshot[0] == key else None)

    def serve_copy(self, request, requester, on_result):
        key, on_data = (request.stage, request.id), partial(self.start_write, request, on_result)
        if request.sources:
            sources = [self._process.address] * bool(request.source_id) + list(request.sources)
            self.fetch_file((request.stage, request.source_id or request.id), request.sha256, sources, on_data)
        else:
            self._call_service(requester, ("serve_snapshot", key), on_data)

    def start_write(self, request, on_result, data):
        if not data:
            on_result(CopyResult(error="no source has the file"))
            return
        seconds = self._cluster.scenario.fsync_seconds * (0.5 + self._cluster.random.random())
        seconds += self._file_bytes / _DISK_BYTES_PER_SECOND
        seconds += min(50 * seconds, max(0.0, self._process.machine.disk_slow_until - self._process.scheduler.now))
        self._call_later(seconds, self.finish_write, request, on_result, data)

    def finish_write(self, request, on_result, data):
        """Complete the fsync. A crash before this point loses the write."""
        disk = self._process.disk
        if disk.is_full:
            on_result(CopyResult(error="no space left on device"))
            return
        if disk.state.is_fenced(request):
            on_result(CopyResult(error="a recovery has ended this term"))
            return
        if request.lineage and (file_ids := disk.list_forked_files(request.stage, request.lineage, request.holders)):
            self._cluster.checkers.durability.record_fork(disk, file_ids)
            on_result(CopyResult(error="this disk has saved steps that the history of this commit lacks"))
            return
        acknowledged_id = disk.get_acknowledged_id(request.stage)
        is_other = request.id > acknowledged_id or disk.files.get((request.stage, request.id), data) != data
        if not request.sources and (request.confirmed or NO_COMMIT_ID) < acknowledged_id and is_other:
            on_result(CopyResult(error="a later commit was acknowledged"))
            return
        self._cluster.checkers.durability.record_write(disk, request, data, disk.write_version(request, data))
        on_result(CopyResult(disk.worker_id, disk.host))

    def _call_service(self, address, message, on_reply, **options):
        """`on_reply` gets None if the link closes first."""
        if address == self._process.address:
            getattr(self, message[0])(*message[1:], on_reply)
            return

        def handle_message(reply):
            link.close()
            on_reply(reply.value)

        link = self._cluster.network.open_link(self._process, address, **options)
        link.on_message, link.on_close = handle_message, partial(on_reply, None)
        link.send(message)

    def _call_later(self, seconds, function, *arguments):
        self._process.scheduler.call_later(seconds, self._process.queue_event, function, *arguments)
