"""Connects a participant's `EndpointSelector` to its control connections and sessions."""

import asyncio
import contextlib
import functools
import random
from collections.abc import Callable

from bilbrook import relay_session
from bilbrook.credentials import Credentials, Endpoint
from bilbrook.endpoint_selector import EndpointSelector, SelectorSettings, ServerProgress
from bilbrook.relay_session import SCHEMA_ID, VERSION, RelaySession, encode_feed_message
from bilbrook.wire import CONNECTION_ERRORS, Connection, Message, ServiceError, read_loop_time_ns

_LOGON_REPLY, _SERVER_STATUS, _ENDPOINTS, _START_SESSION, _STANDBY = 2, 13, 16, 17, 18
# A starting client has no feed to lose, and its first relay may be busy with other logons.
_FIRST_DIAL_DELAY_S = 5.0
_STANDBY_DELAY_RANGE_NS = (500_000_000, 1_000_000_000)
_STATUS_INTERVAL_S = 0.25
# Silence is counted in intervals, so that a pause of the event loop does not count.
_INTERVALS_PER_SECOND = 4


class _RelayLink:
    """The control connection to one relay worker: a standby, or the carrier of one session."""

    control: Connection

    def __init__(
        self, endpoint: Endpoint, is_preferred: bool, encoded_topics: bytes | None
    ) -> None:
        self.endpoint = endpoint
        self._encoded_topics = encoded_topics
        self.session: RelaySession | None = None
        self.silent_interval_count = 0
        self.cleanup = contextlib.ExitStack()
        self.cleanup.callback(self._close_stopped_sessions)
        self._is_preferred = is_preferred
        # Their data connections stay open until the relay has ended them.
        self._stopped_sessions: list[RelaySession] = []
        # While it is above 0, the messages of an earlier session may still arrive.
        self._pending_reply_count = 0

    def start_session(self) -> RelaySession:
        self.session = RelaySession(self._encoded_topics)
        self._pending_reply_count += 1
        self.control.send(encode_feed_message(_START_SESSION, b""))
        return self.session

    def stop_session(self, error: Exception) -> None:
        if self.session:
            self.session.stop(error)
            self._stopped_sessions.append(self.session)
            self.session = None
            self.send_standby()

    def send_standby(self) -> None:
        self.control.send(encode_feed_message(_STANDBY, bytes([self._is_preferred])))

    def accept_logon(self, reply: Message) -> None:
        self._pending_reply_count -= 1
        self._close_stopped_sessions()
        if self.session and not self._pending_reply_count:
            self.session.accept_logon(self.control, self.endpoint.host, reply)

    def forward_message(self, message: Message) -> None:
        if self.session and not self._pending_reply_count:
            self.session.add_control_message(message)

    def _close_stopped_sessions(self) -> None:
        while self._stopped_sessions:
            self._stopped_sessions.pop().close()


class RelayConnector:
    """Keeps a session on the best relay. A session that it replaces raises ConnectionError."""

    def __init__(
        self,
        credentials: Credentials,
        get_subscription: Callable[[], tuple[int, int] | None],
        timeout_s: float,
        encoded_topics: bytes | None = None,
        includes_ordering: bool = False,
    ) -> None:
        """`get_subscription` returns the next batch number and its previous hash, if known."""
        self.last_failure: Exception = ConnectionError("no reply")
        self.advertised_relays: tuple[Endpoint, ...] = ()
        self._credentials = credentials
        self._includes_ordering = includes_ordering
        self._get_subscription = get_subscription
        self._encoded_topics = encoded_topics
        # One context for each node, since it holds the TLS session to resume.
        self._get_tls_context = functools.cache(lambda _node: credentials.create_tls_context())
        self._links: dict[Endpoint, _RelayLink] = {}
        self._active: _RelayLink | None = None
        # Its session runs beside the active one until it is level with the client.
        self._candidate: _RelayLink | None = None
        self._takeover_task: asyncio.Task[None] | None = None
        self._error: Exception | None = None
        self._change = asyncio.Event()
        settings = SelectorSettings(
            spread_key=credentials.firm,
            first_dial_delay_ns=int(min(_FIRST_DIAL_DELAY_S, timeout_s / 2) * 1e9),
            dial_interval_ns=250_000_000,
            standby_delay_ns=random.randint(*_STANDBY_DELAY_RANGE_NS),
            max_lag_ns=500_000_000,
            return_interval_ns=10_000_000_000,
            max_extra_transit_ns=10_000_000,
        )
        self._selector = EndpointSelector(credentials.relays, settings, self, read_loop_time_ns())
        self._timer = asyncio.get_running_loop().call_later(0, self._run_selector)

    async def wait_for_session(self, timeout_s: float) -> RelaySession | None:
        """Returns the active session once it is logged on, or None after `timeout_s`."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                while not self._error:
                    if (session := self._active and self._active.session) and session.is_logged_on:
                        return session
                    self._change.clear()
                    await self._change.wait()
        if self._error:
            raise self._error
        return None

    def report_failure(self, session: RelaySession, error: Exception) -> None:
        """Closes the connection of `session`, unless that session has already ended."""
        if self._active and self._active.session is session:
            self._fail_link(self._active, error)

    def close(self) -> None:
        if self._candidate:
            self._clear_candidate(self._candidate)
        for link in list(self._links.values()):
            self._close_link(link, ConnectionError("the feed has ended"))
        self._timer.cancel()

    def open_connection(self, endpoint: Endpoint) -> None:
        link = self._links[endpoint] = _RelayLink(
            endpoint, self._selector.is_preferred(endpoint), self._encoded_topics
        )
        link.cleanup.callback(asyncio.create_task(self._run_link(link)).cancel)

    def close_connection(self, endpoint: Endpoint, reason: str) -> None:
        self._close_link(self._links[endpoint], ConnectionError(reason))

    def start_session(self, endpoint: Endpoint, reason: str) -> None:
        """Sessions overlap only if that can keep a batch from being late."""
        link = self._links[endpoint]
        session = link.start_session()
        if (
            (active_session := self._active and self._active.session)
            and self._get_subscription()
            and self._selector.is_active_serving(read_loop_time_ns())
        ):
            self._candidate = link
            self._takeover_task = asyncio.create_task(
                self._take_over(link, session, active_session)
            )
        else:
            self._activate_link(link)

    def stop_session(self, endpoint: Endpoint) -> None:
        link = self._links[endpoint]
        link.stop_session(ConnectionError("another relay has taken over"))
        self._clear_candidate(link)

    def _run_selector(self) -> None:
        wait_s = self._selector.do_work(read_loop_time_ns()) / 1e9
        self._schedule_selector(wait_s + 1e-6)

    def _schedule_selector(self, delay_s: float = 0) -> None:
        self._timer.cancel()
        self._timer = asyncio.get_running_loop().call_later(delay_s, self._run_selector)
        self._change.set()

    async def _run_link(self, link: _RelayLink) -> None:
        endpoint, credentials = link.endpoint, self._credentials
        try:
            tls = (self._get_tls_context(endpoint.node), endpoint.node)
            link.control = await Connection.open(SCHEMA_ID, endpoint.host, endpoint.port, tls)
            link.cleanup.callback(link.control.close)
            link.control.send(
                relay_session.encode_logon(
                    credentials.firm, credentials.token, True, self._includes_ordering
                )
            )
            self._process_message(link, await link.control.receive(None, VERSION))
            link.cleanup.callback(asyncio.create_task(self._run_link_timers(link)).cancel)
            while True:
                self._process_message(link, await link.control.receive(None, VERSION))
        except (*CONNECTION_ERRORS, ServiceError) as error:
            self._fail_link(link, error)

    async def _run_link_timers(self, link: _RelayLink) -> None:
        while True:
            if not link.session:
                link.send_standby()
            for _ in range(_INTERVALS_PER_SECOND):
                message_count = link.session.data_message_count if link.session else 0
                await asyncio.sleep(_STATUS_INTERVAL_S)
                link.silent_interval_count += 1
                if link.silent_interval_count <= _INTERVALS_PER_SECOND:
                    continue
                # A session that is logged on and receives nothing closes at its own timeout.
                if not (link.session and link.session.is_logged_on):
                    self._selector.on_silence(link.endpoint)
                elif link.session.data_message_count > message_count:
                    # The statuses queue behind the keys.
                    self._selector.on_status_overdue(link.endpoint)
                self._schedule_selector()

    def _process_message(self, link: _RelayLink, message: Message) -> None:
        template_id = relay_session.check_reject(message).template_id
        now_ns = read_loop_time_ns()
        if template_id == _SERVER_STATUS:
            *progress, is_draining, is_return_requested, send_time_ns, is_local, tolerance_ns = (
                message.unpack_fields("qqq??q?i")
            )
            link.silent_interval_count = 0
            self._selector.on_status(link.endpoint, ServerProgress(*progress), is_draining, now_ns)
            self._selector.on_locality(link.endpoint, is_local)
            self._selector.on_path_tolerance(link.endpoint, tolerance_ns)
            if send_time_ns:
                self._selector.on_timestamp(link.endpoint, send_time_ns, now_ns)
            if is_return_requested:
                self._selector.on_return_requested(link.endpoint)
                # The return interval protects a live session. This one's path may be too slow.
                if (active := self._active) and active.session and active.session.is_replaying:
                    self._selector.on_impaired(active.endpoint, now_ns)
        elif template_id in (_ENDPOINTS, _LOGON_REPLY):
            self.advertised_relays = tuple(message.decode_endpoints())
            self._selector.on_endpoints(self.advertised_relays, now_ns)
            if template_id == _LOGON_REPLY:
                link.accept_logon(message)
        else:
            link.forward_message(message)
        self._schedule_selector()

    async def _take_over(
        self, link: _RelayLink, session: RelaySession, active_session: RelaySession
    ) -> None:
        try:
            await session.wait_until_level(active_session, self._get_subscription)
        except (*CONNECTION_ERRORS, ServiceError) as error:
            self._fail_link(link, error)
        else:
            self._activate_link(link)

    def _activate_link(self, link: _RelayLink) -> None:
        self._clear_candidate(link)
        if self._active:
            self.stop_session(self._active.endpoint)
        self._active = link
        self._selector.on_session_started(link.endpoint, read_loop_time_ns())
        self._schedule_selector()

    def _fail_link(self, link: _RelayLink, error: Exception) -> None:
        now_ns = read_loop_time_ns()
        # Another relay than the active one may be out of date. If it is right, that one follows.
        if isinstance(error, ServiceError) and link is self._candidate:
            self._selector.on_impaired(link.endpoint, now_ns)
        elif (
            isinstance(error, ServiceError)
            and self._active in (None, link)
            and not isinstance(error, relay_session.BeyondEndError)
        ):
            self._error = error
        is_worker_full = isinstance(error, relay_session.WorkerFullError)
        self._selector.on_closed(link.endpoint, is_worker_full, now_ns)
        self._close_link(link, error)
        self._schedule_selector()

    def _close_link(self, link: _RelayLink, error: Exception) -> None:
        del self._links[link.endpoint]
        link.stop_session(error)
        link.cleanup.close()
        self._clear_candidate(link)
        if self._active in (None, link):
            self._active, self.last_failure = None, error
            if self._candidate:
                self._activate_link(self._candidate)

    def _clear_candidate(self, link: _RelayLink) -> None:
        if link is self._candidate:
            self._candidate = None
            if self._takeover_task:
                self._takeover_task.cancel()
