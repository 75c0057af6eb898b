"""The followers that a large stage prefers as its next leaders. All others keep idle connections to them.

Without those connections, a new leader would spend several milliseconds on each follower's TLS handshake before its
first step. See journal/connection-pool.md.
"""

from kinetic.protocol.records import Member
from kinetic.protocol.stage.followers import Follower

_REPLICA_COUNT, _STANDBY_COUNT = 2, 1  # the leader is one of them
_STALL_SHARE_MARGIN = 0.1  # by which a follower's host must be quieter than a candidate's to replace it


def update_candidates(followers: list[Follower], leader: Member) -> None:
    """Set `is_candidate`. A slow candidate remains one, since lag is usually over before new connections are ready."""

    def get_rank(item: Follower) -> tuple[float, ...]:
        report = item.report
        is_usable = item.is_present and not (item.is_noisy or report.load.is_leaving)
        stall_share = report.long_stall_share - _STALL_SHARE_MARGIN * item.is_candidate
        is_spare = report.member.is_standby and report.time_share == 1
        return report.member == leader, is_usable, is_spare, -stall_share, not item.is_relay

    ranked = sorted((item for item in followers if item.report.member.can_lead), key=get_rank, reverse=True)
    selected = [item for item in ranked if not item.report.member.is_standby][:_REPLICA_COUNT]
    selected += [item for item in ranked if item.report.member.is_standby][:_STANDBY_COUNT]
    for follower in followers:
        follower.is_candidate = follower in selected


def list_candidate_addresses(followers: list[Follower]) -> tuple[str, ...]:
    return tuple(item.report.member.address for item in followers if item.is_candidate)
