"""The choice among a service's endpoints, without I/O.

It mirrors Java's `EndpointSelector`, and both run protocol/vectors/endpoint-selector.json.
"""

import enum
import hashlib
from collections import deque
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import NamedTuple, Protocol

from bilbrook.credentials import Endpoint

# Limits an attempt, a switch and the silence of a standby. Other attempts do not wait for it.
_TIMEOUT_NS = 5_000_000_000
_MIN_RETRY_DELAY_NS = 5_000_000
# The longest backoff of a host while no server is active, for each four hosts in the list.
_MAX_RECONNECT_DELAY_NS = 250_000_000
_MAX_STANDBY_DELAY_NS = 5_000_000_000
_IMPAIRED_PERIOD_NS = 30_000_000_000
# Longer than an election, during which no server advances.
_STALL_TIMEOUT_NS = 1_000_000_000
_LOCAL_STALL_TIMEOUT_NS = 3_000_000_000
# A server that does not advance for this long, while another of its term does, is cut off.
_CUT_OFF_TIMEOUT_NS = 3_000_000_000
_TRANSIT_SAMPLE_COUNT = 6


class ServerProgress(NamedTuple):
    """The market time up to which a server has the output of the leader of `term`."""

    epoch: int
    term: int
    position_ns: int

    def is_before(self, other: "ServerProgress") -> bool:
        """Terms are comparable only within an epoch."""
        if self.epoch == other.epoch and self.term != other.term:
            return self.term < other.term
        return self.position_ns < other.position_ns


class SelectorSettings(NamedTuple):
    # Orders the nodes after the first, so that clients have different standbys; "" keeps the order.
    spread_key: str
    # The time in which only the first endpoint is tried, unless it fails.
    first_dial_delay_ns: int
    # Between concurrent attempts while no healthy server is active.
    dial_interval_ns: int
    # Before each attempt while the active server is healthy.
    standby_delay_ns: int
    # A server is behind if it takes longer to reach another's position, or to receive any frame.
    max_lag_ns: int
    # A request to return is ignored for this long after an activation.
    return_interval_ns: int
    # A server is impaired if its path is lastingly slower by more.
    max_extra_transit_ns: int


class Actions(Protocol):
    """Called only from `do_work`. An action may report events, but not call that method."""

    def open_connection(self, endpoint: Endpoint) -> None:
        """Connects, and authenticates as a standby. The first `on_status` completes that."""

    def close_connection(self, endpoint: Endpoint, reason: str) -> None: ...

    def start_session(self, endpoint: Endpoint, reason: str) -> None:
        """Starts a session on a standby. An active one continues until `on_session_started`."""

    def stop_session(self, endpoint: Endpoint) -> None:
        """Ends or abandons a session, and keeps its connection as a standby."""


class _Health(enum.IntEnum):
    """From best to worst. A client switches only to a strictly better server."""

    HEALTHY = 0
    DRAINING = 1
    IMPAIRED = 2
    BEHIND = 3
    SILENT = 4
    CONNECTING = 5


@dataclass(eq=False)
class _Host:
    """The workers of one node at one address, which fail together and share a backoff."""

    impaired_end_ns: int
    workers: list[Endpoint] = field(default_factory=list)
    is_in_use: bool = False
    is_local: bool = False
    worker_index: int = 0
    full_worker_count: int = 0
    failure_count: int = 0
    failure_time_ns: int = 0

    def get_next_worker(self) -> Endpoint:
        return self.workers[self.worker_index % len(self.workers)]

    def record_failure(self, is_worker_full: bool, now_ns: int) -> None:
        """A full worker counts as a failure of the host only once every worker has been full."""
        self.worker_index += 1
        self.full_worker_count += 1
        if not is_worker_full or self.full_worker_count >= len(self.workers):
            self.full_worker_count = 0
            self.failure_count += 1
            self.failure_time_ns = now_ns

    def record_loss(self, now_ns: int) -> None:
        """The end of a stable connection starts the backoff again, at the first worker."""
        self.worker_index = self.full_worker_count = 0
        self.failure_count = 1
        self.failure_time_ns = now_ns

    def compute_wait_ns(self, min_delay_ns: int, max_delay_ns: int, now_ns: int) -> int:
        if not self.failure_count or self.full_worker_count:
            return 0
        delay_ns = _compute_backoff_ns(
            max(min_delay_ns, _MIN_RETRY_DELAY_NS), self.failure_count - 1, max_delay_ns
        )
        return max(0, self.failure_time_ns + delay_ns - now_ns)


class _Link:
    """A connection or an attempt, and what its server has reported."""

    def __init__(self, host: _Host, now_ns: int) -> None:
        self.host = host
        self.endpoint = host.get_next_worker()
        self.dial_time_ns = self.status_time_ns = now_ns
        self.progress: ServerProgress | None = None
        self.is_draining = self.is_silent = self.is_return_requested = self.is_local = False
        self.transits_ns: deque[int] = deque(maxlen=_TRANSIT_SAMPLE_COUNT)
        self.path_tolerance_ns = self._last_send_time_ns = self._last_arrival_time_ns = 0
        # The best position of any server at `_target_time_ns`, which this one has yet to reach.
        self._target: ServerProgress | None = None
        self._previous_best: ServerProgress | None = None
        self._target_time_ns = self._advance_time_ns = now_ns
        # The time for which the server had been advancing without a stall, or -1 until it advances.
        self._advance_duration_ns = -1
        self._is_target_overdue = self._is_behind = False

    def get_health(self, now_ns: int) -> _Health:
        if self.progress is None:
            return _Health.CONNECTING
        if self.is_silent:
            return _Health.SILENT
        if self.is_local and self.status_time_ns - self._advance_time_ns <= _LOCAL_STALL_TIMEOUT_NS:
            return _Health.HEALTHY
        if self._is_behind:
            return _Health.BEHIND
        if self.host.impaired_end_ns > now_ns:
            return _Health.IMPAIRED
        return _Health.DRAINING if self.is_draining else _Health.HEALTHY

    def is_stalled(self) -> bool:
        """Returns whether the last report repeated the one before it."""
        return self.status_time_ns != self._advance_time_ns

    def is_healthy_and_advancing(self, now_ns: int) -> bool:
        return (
            self.get_health(now_ns) == _Health.HEALTHY
            and self.status_time_ns - self._advance_time_ns <= _STALL_TIMEOUT_NS
        )

    def mark_behind(self) -> None:
        self._is_target_overdue = self._is_behind = True

    def record_transit(self, send_time_ns: int, now_ns: int) -> None:
        """Of messages that arrive together, as after the client's pause, only the last counts."""
        arrival_interval_ns = now_ns - self._last_arrival_time_ns
        if self.transits_ns and 2 * arrival_interval_ns <= send_time_ns - self._last_send_time_ns:
            self.transits_ns.pop()
        self.transits_ns.append(now_ns - send_time_ns)
        self._last_send_time_ns, self._last_arrival_time_ns = send_time_ns, now_ns

    def has_slower_path_than(self, other: "_Link", max_extra_transit_ns: int) -> bool:
        """Every recent sample must be slower, so that neither a queue nor a clock step counts.

        The other path's jitter adds to the margin: a client that is short of CPU reads both late.
        """
        sample_count = min(len(self.transits_ns), len(other.transits_ns))
        if sample_count < _TRANSIT_SAMPLE_COUNT or other.is_silent:
            return False
        jitter_ns = max(other.transits_ns) - min(other.transits_ns)
        return min(self.transits_ns) - max(other.transits_ns) > max_extra_transit_ns + jitter_ns

    def is_farther_than(self, other: "_Link") -> bool:
        """Whether the fastest recent transit exceeds the other's by both paths' tolerances."""
        return (
            min(len(self.transits_ns), len(other.transits_ns)) >= _TRANSIT_SAMPLE_COUNT
            and min(self.path_tolerance_ns, other.path_tolerance_ns) > 0
            and min(self.transits_ns) - min(other.transits_ns)
            > self.path_tolerance_ns + other.path_tolerance_ns
        )

    def is_always_farther_than(self, other: "_Link") -> bool:
        """Like `is_farther_than`, but for every recent transit and beyond the jitter."""
        tolerance_ns = self.path_tolerance_ns + other.path_tolerance_ns
        return self.is_farther_than(other) and self.has_slower_path_than(other, tolerance_ns)

    def record_progress(
        self,
        reported: ServerProgress,
        best: ServerProgress,
        best_link: "_Link",
        max_lag_ns: int,
        now_ns: int,
    ) -> None:
        """Only a report that misses an earlier target by `max_lag_ns` counts against the server."""
        if self.progress is None:
            self._is_target_overdue = best.position_ns - reported.position_ns > max_lag_ns
        if reported != self.progress:
            if self.progress is not None:
                interval_ns = now_ns - self._advance_time_ns
                is_start = self._advance_duration_ns < 0 or interval_ns > _STALL_TIMEOUT_NS
                self._advance_duration_ns = (
                    0 if is_start else self._advance_duration_ns + interval_ns
                )
            self._advance_time_ns = now_ns
        self.progress, self.status_time_ns, self.is_silent = reported, now_ns, False
        # In an outage all servers stop, at slightly different positions.
        is_outage = (
            best == self._previous_best
            and reported.term == best.term
            and best.position_ns - reported.position_ns <= max_lag_ns // 2
        )
        self._previous_best = best
        is_best = is_outage or not reported.is_before(best)
        if is_best or self._target is None or not reported.is_before(self._target):
            self._is_behind = self._is_target_overdue and not is_best
            self._is_target_overdue = False
            self._target, self._target_time_ns = None if is_best else best, now_ns
        elif now_ns - self._target_time_ns > max_lag_ns:
            self.mark_behind()
        # A server that has long been cut off gets no such delay. But after a pause of all
        # replicas, the first server to resume is far ahead of the others.
        if (
            now_ns - self._advance_time_ns > _CUT_OFF_TIMEOUT_NS
            and best_link._advance_duration_ns > max_lag_ns
            and (reported.epoch, reported.term) == (best.epoch, best.term)
            and best.position_ns - reported.position_ns > max_lag_ns
        ):
            self.mark_behind()


class EndpointSelector:
    """Keeps an active connection, a standby on another node, and one to the preferred host.

    The `on_` methods only record an event, and ignore an endpoint without a connection. Call
    `do_work` after events, and when the time that it returned has passed.
    """

    def __init__(
        self,
        endpoints: Sequence[Endpoint],
        settings: SelectorSettings,
        actions: Actions,
        now_ns: int,
    ) -> None:
        """`endpoints` are those of the credentials, whose first is the preferred one."""
        if not endpoints:
            raise ValueError("endpoints is empty")
        self._configured = tuple(endpoints)
        self._settings = settings
        self._actions = actions
        self._hosts: list[_Host] = []
        self._links: dict[Endpoint, _Link] = {}
        self._active: _Link | None = None
        # The target of a switch, until its session has started.
        self._candidate: _Link | None = None
        # The previously active link, until its session has been stopped.
        self._replaced: _Link | None = None
        self._has_activated = False
        self._activation_time_ns = self._last_dial_time_ns = now_ns
        # Until this time, no server counts as draining.
        self._drain_ignore_end_ns = now_ns
        # Whether the next attempt replaces one that failed, and so does not wait for its interval.
        self._is_dial_due = True
        # Servers that this search found no better. Each doubles the interval between attempts.
        self._discarded_count = 0
        self._received_frame_sequence = self._frame_progress_time_ns = 0
        self._frame_report_time_ns = now_ns
        self._has_outstanding_frames = False
        self.on_endpoints((), now_ns)

    def is_preferred(self, endpoint: Endpoint) -> bool:
        """Returns whether `endpoint` is on the host to which this client would return."""
        return endpoint in self._hosts[0].workers

    def is_active_serving(self, now_ns: int) -> bool:
        """Returns whether the active server still serves the client, so a switch is not urgent."""
        return self._active is not None and self._active.get_health(now_ns) <= _Health.DRAINING

    def on_endpoints(self, advertised: Sequence[Endpoint], now_ns: int) -> None:
        """Replaces the endpoints that a server advertised before.

        The configured ones stay, because the advertised ones may be unreachable behind a proxy.
        """
        previous = {(host.workers[0].node, host.workers[0].host): host for host in self._hosts}
        workers_by_address: dict[tuple[str, str], list[Endpoint]] = {}
        for endpoint in dict.fromkeys((*self._configured, *advertised)):
            workers_by_address.setdefault((endpoint.node, endpoint.host), []).append(endpoint)
        for address, host in previous.items():
            if host.is_in_use:
                workers_by_address.setdefault(address, [host.get_next_worker()])
        self._hosts = []
        for address, workers in workers_by_address.items():
            self._hosts.append(previous.get(address, _Host(now_ns)))
            self._hosts[-1].workers = workers
        if key := self._settings.spread_key:
            self._hosts[1:] = sorted(
                self._hosts[1:],
                key=lambda host: hashlib.sha256(f"{key} {host.workers[0].node}".encode()).digest(),
            )
        first_hosts = {host.workers[0].node: host for host in reversed(self._hosts)}
        self._hosts.sort(key=lambda host: host is not first_hosts[host.workers[0].node])

    def on_status(
        self, endpoint: Endpoint, progress: ServerProgress, is_draining: bool, now_ns: int
    ) -> None:
        if link := self._links.get(endpoint):
            best, best_link = progress, link
            for other in self._links.values():
                if other is not link and other.progress and best.is_before(other.progress):
                    best, best_link = other.progress, other
            link.is_draining = is_draining and now_ns >= self._drain_ignore_end_ns
            link.record_progress(progress, best, best_link, self._settings.max_lag_ns, now_ns)

    def on_timestamp(self, endpoint: Endpoint, send_time_ns: int, now_ns: int) -> None:
        """A message that the server sent at the market time `send_time_ns` has arrived.

        The active or preferred server is impaired if its path is lastingly slower.
        """
        if link := self._links.get(endpoint):
            link.record_transit(send_time_ns, now_ns)
            if (link is self._active or link.host is self._hosts[0]) and any(
                link.has_slower_path_than(other, self._settings.max_extra_transit_ns)
                for other in self._links.values()
            ):
                self.on_impaired(endpoint, now_ns)

    def on_frame_progress(self, sent_sequence: int, received_sequence: int, now_ns: int) -> None:
        """The active server is impaired while it receives no outstanding frame for `max_lag_ns`.

        The arguments are the first sequence numbers that are not sent, and not received.
        """
        if self._active is None:
            return
        if not self._has_outstanding_frames or received_sequence != self._received_frame_sequence:
            if self._has_outstanding_frames:
                self._active.host.impaired_end_ns = now_ns
            self._frame_progress_time_ns = now_ns
        elif now_ns - self._frame_report_time_ns > self._settings.max_lag_ns // 4:
            # A paused or saturated server reports rarely, and may not have read its socket.
            self._frame_progress_time_ns = now_ns
        elif now_ns - self._frame_progress_time_ns > self._settings.max_lag_ns:
            self.on_impaired(self._active.endpoint, now_ns)
        self._frame_report_time_ns = now_ns
        self._received_frame_sequence = received_sequence
        self._has_outstanding_frames = received_sequence < sent_sequence

    def on_impaired(self, endpoint: Endpoint, now_ns: int) -> None:
        """The server reports its status, but refuses or fails to serve this client's session."""
        if link := self._links.get(endpoint):
            link.host.impaired_end_ns = now_ns + _IMPAIRED_PERIOD_NS

    def on_switch_failed(self, endpoint: Endpoint, now_ns: int) -> None:
        """A planned switch to `endpoint` has made the session worse.

        The cause may be the client's own link, so for a while a draining server is as good as any.
        """
        self.on_impaired(endpoint, now_ns)
        self._drain_ignore_end_ns = now_ns + _IMPAIRED_PERIOD_NS
        for link in self._links.values():
            link.is_draining = False

    def on_locality(self, endpoint: Endpoint, is_local: bool) -> None:
        """A server on this client's host counts as healthy while it advances."""
        if link := self._links.get(endpoint):
            link.is_local = link.host.is_local = is_local

    def on_path_tolerance(self, endpoint: Endpoint, tolerance_ns: int) -> None:
        """The server's share of the difference in transit time that prefers a nearer server."""
        if link := self._links.get(endpoint):
            link.path_tolerance_ns = tolerance_ns

    def on_silence(self, endpoint: Endpoint) -> None:
        """The connection is open, but silent until the next `on_status`."""
        if link := self._links.get(endpoint):
            link.is_silent = True

    def on_status_overdue(self, endpoint: Endpoint) -> None:
        """The session advances without statuses. The server is behind until one shows otherwise."""
        if link := self._links.get(endpoint):
            link.mark_behind()

    def on_return_requested(self, endpoint: Endpoint) -> None:
        """A standby asks for the session. The request lapses unless the next `do_work` obeys."""
        if link := self._links.get(endpoint):
            link.is_return_requested = True

    def on_session_started(self, endpoint: Endpoint, now_ns: int) -> None:
        """The session on `endpoint` has taken over."""
        if (link := self._links.get(endpoint)) and link is not self._active:
            self._replaced = self._active
            self._set_active(link, now_ns)

    def on_closed(self, endpoint: Endpoint, is_worker_full: bool, now_ns: int) -> None:
        """A connection or an attempt has ended. After `is_worker_full`, the next worker follows."""
        if link := self._links.get(endpoint):
            self._remove_link(link, is_worker_full, now_ns)
            if not self._active or not link.progress or link.host.full_worker_count:
                self._is_dial_due = True

    def do_work(self, now_ns: int) -> int:
        """Performs the actions that are due, and returns the time until it must run again."""
        previous, self._replaced = self._replaced, None
        if previous and previous in self._links.values():
            self._actions.stop_session(previous.endpoint)
        wait_ns = self._close_expired_links(now_ns)
        self._select_active(now_ns)
        standby = self._find_best_standby(now_ns)
        is_searching = not (standby and standby.is_healthy_and_advancing(now_ns))
        if not is_searching:
            self._discarded_count = 0
        self._close_surplus_links(standby, is_searching, now_ns)
        return min(wait_ns, self._dial_next_host(is_searching, now_ns))

    def _close_expired_links(self, now_ns: int) -> int:
        wait_ns = _TIMEOUT_NS
        for link in reversed(list(self._links.values())):
            if link.progress and not link.is_silent:
                continue
            if (remaining_ns := link.status_time_ns + _TIMEOUT_NS - now_ns) <= 0:
                self._close_link(link, f"no reply for {_TIMEOUT_NS // 1_000_000} ms", now_ns)
            else:
                wait_ns = min(wait_ns, remaining_ns)
        return wait_ns

    def _select_active(self, now_ns: int) -> None:
        best = self._find_best_standby(now_ns)
        if self._active and self._active.is_silent and (not best or best.is_silent):
            # The fault may be this connection's alone.
            self._close_link(self._active, "the server is silent", now_ns)
            self._is_dial_due = True
        if not self._active and self._candidate:
            self._set_active(self._candidate, now_ns)
        elif not self._active:
            if (best := self._find_best_standby(now_ns)) and not best.is_silent:
                self._set_active(best, now_ns)
                self._actions.start_session(best.endpoint, "no server is active")
        elif best:
            self._review_switch(self._active, best, now_ns)
        for link in self._links.values():
            link.is_return_requested = False

    def _review_switch(self, current: _Link, best: _Link, now_ns: int) -> None:
        health = current.get_health(now_ns)
        elapsed_ns = now_ns - self._activation_time_ns
        if pending := self._candidate:
            if is_overdue := elapsed_ns >= _TIMEOUT_NS:
                self.on_impaired(pending.endpoint, now_ns)
            if is_overdue or pending.get_health(now_ns) > min(health, best.get_health(now_ns)):
                self._candidate = None
                self._actions.stop_session(pending.endpoint)
        elif best.get_health(now_ns) < health:
            self._start_switch(best, f"{current.endpoint.node} is {health.name.lower()}", now_ns)
        elif best.is_local and not current.is_local and best.is_healthy_and_advancing(now_ns):
            self._start_switch(best, f"{best.endpoint.node} is on this host", now_ns)
        elif (
            not current.is_local
            and best.is_healthy_and_advancing(now_ns)
            and current.is_always_farther_than(best)
        ):
            self._start_switch(best, f"{best.endpoint.node} is nearer", now_ns)
        elif (
            best.is_return_requested
            and (best.is_local or not (current.is_local or best.is_farther_than(current)))
            and best.is_healthy_and_advancing(now_ns)
            and elapsed_ns >= self._settings.return_interval_ns
        ):
            self._start_switch(best, f"{best.endpoint.node} requested a return", now_ns)

    def _start_switch(self, target: _Link, reason: str, now_ns: int) -> None:
        self._candidate, self._activation_time_ns = target, now_ns
        self._actions.start_session(target.endpoint, reason)

    def _set_active(self, link: _Link, now_ns: int) -> None:
        if not self._active:
            # All hosts may have failed together, so their backoff would only delay the standby.
            for host in self._hosts:
                host.failure_count = min(host.failure_count, 1)
        self._active, self._candidate, self._has_activated = link, None, True
        self._activation_time_ns = self._last_dial_time_ns = now_ns
        self._is_dial_due = self._has_outstanding_frames = False

    def _find_best_standby(self, now_ns: int) -> _Link | None:
        """Among equals it returns the preferred host, or else the oldest connection."""
        return min(
            (
                link
                for link in self._links.values()
                if link.progress and not self._is_on_active_node(link.endpoint)
            ),
            key=lambda link: (
                link.get_health(now_ns),
                not link.is_healthy_and_advancing(now_ns),
                link.host is not self._hosts[0],
            ),
            default=None,
        )

    def _close_surplus_links(self, standby: _Link | None, is_searching: bool, now_ns: int) -> None:
        for link in reversed(list(self._links.values())):
            is_needed = link in (self._active, self._candidate, standby) or (
                not self._is_on_active_node(link.endpoint)
                and (link.host is self._hosts[0] or (is_searching and not link.progress))
            )
            if self._active and not is_needed:
                self._discarded_count += 1
                self._close_link(link, "the client has a better standby", now_ns)

    def _dial_next_host(self, is_searching: bool, now_ns: int) -> int:
        settings, active, preferred = self._settings, self._active, self._hosts[0]
        if not is_searching and preferred.is_in_use:
            return _TIMEOUT_NS
        is_urgent = (
            not active
            or (is_searching and not active.is_healthy_and_advancing(now_ns))
            or (preferred.is_local and not preferred.is_in_use and not active.is_local)
            or (len(self._links) == 1 and active.is_stalled())
        )
        pause_ns = interval_ns = (
            settings.dial_interval_ns if is_urgent else settings.standby_delay_ns
        )
        if active:
            pause_ns = _compute_backoff_ns(
                interval_ns, self._discarded_count, _MAX_STANDBY_DELAY_NS
            )
        elif (
            not self._has_activated
            and len(self._links) == 1
            and preferred.is_in_use
            and not preferred.failure_count
        ):
            pause_ns = settings.first_dial_delay_ns
        wait_ns = self._last_dial_time_ns + pause_ns - now_ns
        if wait_ns > 0 and not (self._is_dial_due and is_urgent):
            return wait_ns

        def compute_host_wait_ns(host: _Host) -> int:
            if active:
                max_delay_ns = interval_ns if is_urgent else _MAX_STANDBY_DELAY_NS
                return host.compute_wait_ns(interval_ns, max_delay_ns, now_ns)
            group_count = 1 if host is preferred else (len(self._hosts) + 3) // 4
            return host.compute_wait_ns(0, group_count * _MAX_RECONNECT_DELAY_NS, now_ns)

        host = min(
            (
                host
                for host in (self._hosts if is_searching else [preferred])
                if not host.is_in_use and not self._is_on_active_node(host.workers[0])
            ),
            key=lambda it: (
                compute_host_wait_ns(it),
                -1 if it.full_worker_count else it.failure_count,
            ),
            default=None,
        )
        if host is None:
            return _TIMEOUT_NS
        if wait_ns := compute_host_wait_ns(host):
            return min(wait_ns, _TIMEOUT_NS)
        link = _Link(host, now_ns)
        host.is_in_use, self._links[link.endpoint] = True, link
        self._last_dial_time_ns, self._is_dial_due = now_ns, False
        self._actions.open_connection(link.endpoint)
        return min(settings.dial_interval_ns, settings.first_dial_delay_ns)

    def _is_on_active_node(self, endpoint: Endpoint) -> bool:
        return self._active is not None and self._active.endpoint.node == endpoint.node

    def _close_link(self, link: _Link, reason: str, now_ns: int) -> None:
        self._remove_link(link, False, now_ns)
        self._actions.close_connection(link.endpoint, reason)

    def _remove_link(self, link: _Link, is_worker_full: bool, now_ns: int) -> None:
        del self._links[link.endpoint]
        link.host.is_in_use = False
        if not is_worker_full and link.status_time_ns - link.dial_time_ns >= _TIMEOUT_NS:
            link.host.record_loss(now_ns)
        else:
            link.host.record_failure(is_worker_full, now_ns)
        if link is self._active:
            self._active = None
        if link is self._candidate:
            self._candidate = None


def _compute_backoff_ns(initial_delay_ns: int, doubling_count: int, max_delay_ns: int) -> int:
    return min(max_delay_ns, initial_delay_ns << min(doubling_count, 16))
