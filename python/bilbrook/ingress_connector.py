"""Keeps a gateway logged on, with a standby connection so that a failover needs no handshake."""

import asyncio
import contextlib
import functools
import math
import random
import time
from collections.abc import Callable
from typing import NamedTuple

from bilbrook import gateway_messages as messages
from bilbrook.credentials import Credentials, Endpoint
from bilbrook.endpoint_selector import EndpointSelector, SelectorSettings, ServerProgress
from bilbrook.wire import (
    CONNECT_TIMEOUT_S,
    CONNECTION_ERRORS,
    Connection,
    Message,
    Prober,
    ServiceError,
    read_loop_time_ns,
)

# For a TCP connect, a logon's first reply and a standby's silence, after the first session.
_MIN_RECONNECT_TIMEOUT_S = 0.5
# A standby handshake starts after a delay in this range, so that it delays no logon.
_STANDBY_DELAY_RANGE_NS = (300_000_000, 900_000_000)
# The leader handles a failed or slow ingress sooner, and knows whether others have capacity.
_MAX_LAG_NS = 500_000_000
# The selector compares the transit times of timestamps that arrive this far apart.
_TIMESTAMP_INTERVAL_NS = 100_000_000


class IngressLink:
    """The state of one connection to an ingress worker, from before it is opened."""

    connection: Connection
    task: asyncio.Task[None]

    def __init__(self, endpoint: Endpoint, prober: Prober, silence_timeout_s: float) -> None:
        self.endpoint = endpoint
        self.prober = prober
        self.silence_timeout_s = silence_timeout_s
        # The silence timeout of the last Status.
        self.session_timeout_s = 0.0
        self.frame_interval_s = 0.001
        self.clock_status = 0
        self.sequence_limit = math.inf
        self.allowance_bytes = 0
        self.unreceived_sequence = 0
        # The last ServerStatus: the progress, and whether the ingress is draining.
        self.server_status: tuple[ServerProgress, bool] | None = None
        # The arrival of the last Status whose timestamp the selector has had.
        self.timestamp_arrival_ns = 0
        self.is_silent = False
        # Whether the connection has a session or a pending logon.
        self.has_logon = False
        # The abandoned logons whose SessionClosed has not arrived. An ingress ends each logon with
        # exactly one, so every message up to it belongs to that logon or an earlier request.
        self.abandoned_logon_count = 0

    def record_status(self, status: Message) -> None:
        market_time_ns, interval_ns, _, timeout_ms, self.clock_status, self.unreceived_sequence = (
            status.unpack_fields("qiiiBq")
        )
        self.sequence_limit, self.allowance_bytes = status.unpack_fields("41xqi")
        self.prober.record_timestamp(market_time_ns, status.receive_time_ns)
        self.frame_interval_s = interval_ns / 1e9
        self.silence_timeout_s = self.session_timeout_s = timeout_ms / 1e3

    def refresh_echo(self) -> None:
        """Takes the newest timestamp from the socket, which a blocked event loop does not read."""
        if self.prober.is_echo_stale() and (
            status := self.connection.peek_message(messages.STATUS, messages.SCHEMA_VERSION)
        ):
            with contextlib.suppress(ServiceError):
                (market_time_ns,) = status.unpack_fields("q")
                self.prober.record_timestamp(market_time_ns, status.receive_time_ns)


class SessionCallbacks(NamedTuple):
    """The requests and events of the sessions. An exception from one ends the connector."""

    start_logon: Callable[[], bytes]
    encode_standby: Callable[[bool], bytes]
    get_unsent_sequence: Callable[[], int]
    finish_session: Callable[[Message], None]
    start_session: Callable[[IngressLink, Message], None]
    end_session: Callable[[], None]
    process_outcomes: Callable[[Message], None]


class IngressConnector:
    """Performs the actions of an `EndpointSelector`, with one task for each link."""

    def __init__(
        self,
        credentials: Credentials,
        create_prober: Callable[[], Prober],
        callbacks: SessionCallbacks,
        logon_timeout_s: float | None,
    ) -> None:
        self._endpoints = credentials.ingresses
        # One context for each node, since it holds the TLS session to resume.
        self._get_tls_context = functools.cache(lambda _node: credentials.create_tls_context())
        self._create_prober = create_prober
        self._callbacks = callbacks
        # A first logon has no lease, and waits longer for the preferred worker.
        first_dial_delay_s = min(CONNECT_TIMEOUT_S, (logon_timeout_s or math.inf) / 2)
        self._settings = SelectorSettings(
            spread_key="",
            first_dial_delay_ns=int(first_dial_delay_s * 1e9),
            dial_interval_ns=250_000_000,
            standby_delay_ns=random.randint(*_STANDBY_DELAY_RANGE_NS),
            max_lag_ns=_MAX_LAG_NS,
            return_interval_ns=0,
            max_extra_transit_ns=200_000_000,
        )
        self._links: dict[Endpoint, IngressLink] = {}
        # The link of the latest session while that link is open, also if the session has ended.
        self._active: IngressLink | None = None
        self._has_session = False
        self._logon_time_s = 0.0
        self.advertised_endpoints: list[Endpoint] = []
        self.last_failure = "no endpoint has answered"
        self.receipt = ""

    async def run_links(self) -> None:
        """Runs until it is cancelled, or raises the error that a retry cannot cure."""
        loop = asyncio.get_running_loop()
        self._fatal_error = loop.create_future()
        self._reply_timeout_s = CONNECT_TIMEOUT_S
        self._selector = EndpointSelector(
            self._endpoints, self._settings, self, read_loop_time_ns()
        )
        self._timer = loop.call_later(0, self._run_selector)
        try:
            await self._fatal_error
        finally:
            self._end_session()
            self._timer.cancel()
            tasks = [link.task for link in self._links.values()]
            self._links.clear()
            self._active = None
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)

    def open_connection(self, endpoint: Endpoint) -> None:
        link = IngressLink(endpoint, self._create_prober(), self._reply_timeout_s)
        link.task = asyncio.create_task(self._run_link(link))
        self._links[endpoint] = link

    def close_connection(self, endpoint: Endpoint, reason: str) -> None:
        link = self._links[endpoint]
        link.task.cancel()
        self._remove_link(link, reason)

    def start_session(self, endpoint: Endpoint, reason: str) -> None:
        self._send_logon(self._links[endpoint])

    def stop_session(self, endpoint: Endpoint) -> None:
        self._send_standby(self._links[endpoint])

    def _run_selector(self) -> None:
        """An ingress that has ended a session gets the next logon, unless the selector moves."""
        if self._fatal_error.done():
            return
        self._schedule_selector(self._selector.do_work(read_loop_time_ns()) / 1e9 + 1e-6)
        if self._active and not self._active.has_logon and not self._is_switching():
            self._send_logon(self._active)

    def _schedule_selector(self, delay_s: float = 0) -> None:
        self._timer.cancel()
        self._timer = asyncio.get_running_loop().call_later(delay_s, self._run_selector)

    async def _run_link(self, link: IngressLink) -> None:
        endpoint = link.endpoint
        report_silence = functools.partial(self._report_silence, link)
        try:
            link.connection = await Connection.open(
                messages.SCHEMA_ID,
                endpoint.host,
                endpoint.port,
                (self._get_tls_context(endpoint.node), endpoint.node),
                self._reply_timeout_s,
                link.prober.socket_times,
            )
            with contextlib.closing(link.connection):
                self._send_standby(link)
                while True:
                    message = await link.connection.receive(
                        link.silence_timeout_s, messages.SCHEMA_VERSION, report_silence
                    )
                    self._process_message(link, message)
        except CONNECTION_ERRORS as error:
            if self._links.get(endpoint) is link:
                self._selector.on_closed(endpoint, False, read_loop_time_ns())
                self._remove_link(link, repr(error))
                self._schedule_selector()
        except Exception as error:
            if not self._fatal_error.done():
                self._fatal_error.set_exception(error)

    def _process_message(self, link: IngressLink, message: Message) -> None:
        if link.is_silent:
            link.is_silent = False
            self._report_status(link)
        if link.abandoned_logon_count:
            link.abandoned_logon_count -= message.template_id == messages.SESSION_CLOSED
            return
        has_session = self._has_session and link is self._active
        match message.template_id:
            case messages.STATUS:
                link.record_status(message)
                if message.receive_time_ns - link.timestamp_arrival_ns >= _TIMESTAMP_INTERVAL_NS:
                    link.timestamp_arrival_ns = message.receive_time_ns
                    (market_time_ns,) = message.unpack_fields("q")
                    self._selector.on_timestamp(
                        link.endpoint, market_time_ns, message.receive_time_ns
                    )
                if has_session:
                    self._selector.on_frame_progress(
                        self._callbacks.get_unsent_sequence(),
                        link.unreceived_sequence,
                        read_loop_time_ns(),
                    )
            case messages.SERVER_STATUS:
                *progress, is_draining = message.unpack_fields("qqq?")
                link.server_status = ServerProgress(*progress), is_draining
                self._report_status(link)
            case messages.STANDBY_ACCEPTED:
                (market_time_ns,) = message.unpack_fields("q")
                self._selector.on_timestamp(link.endpoint, market_time_ns, message.receive_time_ns)
            case messages.ENDPOINTS:
                self.advertised_endpoints = message.decode_endpoints()
                self._selector.on_endpoints(self.advertised_endpoints, read_loop_time_ns())
            case messages.LOGON_ACCEPTED if link.has_logon:
                self._accept_logon(link, message)
            case messages.OUTCOMES | messages.STORED_OUTCOMES if has_session:
                self._callbacks.process_outcomes(message)
            case messages.RECEIPT:
                self.receipt = message.decode_text()
            # On the session's connection, the status before this message has reported the drain.
            case messages.MOVE if not link.has_logon:
                self._selector.on_return_requested(link.endpoint)
                self._schedule_selector()
            case messages.SESSION_CLOSED if link.has_logon:
                self._handle_closed_session(link, message)
            case messages.DISCONNECT:
                if message.unpack_fields("B")[0] == messages.OCCUPIED_DISCONNECT_CODE:
                    raise messages.OccupiedError(message.decode_text())
                # A standby's rejection is final only without a session, whose ingress would follow.
                is_fatal = message.unpack_fields("B")[0] in messages.FATAL_DISCONNECT_CODES and (
                    link.has_logon or not self._has_session
                )
                raise (ServiceError if is_fatal else ConnectionError)(message.decode_text())

    def _report_status(self, link: IngressLink) -> None:
        """The session's ingress is ignored at the start of a switch.

        The leader may have ended that session, and abandoning the handover would refuse its orders.
        """
        is_ignored = (
            link is self._active
            and self._is_switching()
            and time.monotonic() - self._logon_time_s < self._reply_timeout_s
        )
        if link.server_status and not is_ignored:
            self._selector.on_status(link.endpoint, *link.server_status, read_loop_time_ns())
            self._schedule_selector()

    def _report_silence(self, link: IngressLink) -> None:
        link.is_silent = True
        self._selector.on_silence(link.endpoint)
        self._schedule_selector()

    def _is_switching(self) -> bool:
        return any(link.has_logon and link is not self._active for link in self._links.values())

    def _send_logon(self, link: IngressLink) -> None:
        self._logon_time_s = time.monotonic()
        link.has_logon, link.silence_timeout_s = True, self._reply_timeout_s
        link.connection.send(self._callbacks.start_logon())

    def _send_standby(self, link: IngressLink) -> None:
        """Also ends the session or logon of `link`."""
        link.abandoned_logon_count += link.has_logon
        link.has_logon, link.silence_timeout_s = False, self._reply_timeout_s
        is_preferred = self._selector.is_preferred(link.endpoint)
        link.connection.send(self._callbacks.encode_standby(is_preferred))

    def _accept_logon(self, link: IngressLink, message: Message) -> None:
        if self._has_session and self._active and not self._active.is_silent:
            self._callbacks.finish_session(message)
        self._end_session()
        self._active, self._has_session = link, True
        self._reply_timeout_s = max(_MIN_RECONNECT_TIMEOUT_S, link.session_timeout_s)
        self._selector.on_session_started(link.endpoint, read_loop_time_ns())
        self._schedule_selector()
        self._callbacks.start_session(link, message)

    def _handle_closed_session(self, link: IngressLink, message: Message) -> None:
        link.has_logon = False
        if self._has_session and link is self._active:
            self.last_failure = f"{link.endpoint.node}: {message.decode_text()}"
            self._end_session()
            self._schedule_selector()
        elif message.unpack_fields("B")[0] == messages.EVICTED_DISCONNECT_CODE:
            self._send_logon(link)
        else:
            raise ConnectionError(message.decode_text())

    def _remove_link(self, link: IngressLink, reason: str) -> None:
        del self._links[link.endpoint]
        if link is self._active or not self._has_session:
            self.last_failure = f"{link.endpoint.node}: {reason}"
        if link is self._active:
            self._active = None
            self._end_session()

    def _end_session(self) -> None:
        self._has_session = False
        self._callbacks.end_session()
