"""Keeps a gateway logged on, with a standby connection so that a failover needs no handshake."""

import asyncio
import contextlib
import math
import random
import ssl
from collections.abc import Callable, Sequence
from typing import NamedTuple

from bilbrook import gateway_messages as messages
from bilbrook.credentials import Endpoint
from bilbrook.wire import (
    CONNECT_TIMEOUT_S,
    CONNECTION_ERRORS,
    Connection,
    Message,
    Prober,
    ServiceError,
)

_PREFERRED_INDEX = 0
_RETRY_DELAY_S = 0.1
_FIRST_REPLY_TIMEOUT_S = 2.0
# A reconnection tries every node after this time, well within a session's lease.
_CONCURRENT_DIAL_DELAY_S = 0.25
# Half of a session's lease, so that the other half remains for the next attempt.
_MIN_RECONNECT_TIMEOUT_S = 0.5
# A standby handshake starts after a delay in this range, so that it delays no logon.
_STANDBY_DELAY_RANGE_S = (0.3, 0.9)
# Away from its preferred worker, a gateway tries that one as its standby this often.
_PREFERRED_RETRY_INTERVAL_S = 5.0


class IngressLink:
    """The state of one connection to an ingress worker, from before it is opened."""

    connection: Connection
    task: asyncio.Task[None]

    def __init__(self, endpoint_index: int, prober: Prober) -> None:
        self.endpoint_index = endpoint_index
        self.prober = prober
        self.silence_timeout_s = _FIRST_REPLY_TIMEOUT_S
        self.frame_interval_s = 0.001
        self.clock_status = 0
        self.sequence_limit = math.inf
        self.allowance_bytes = 0
        self.unreceived_sequence = 0
        self.standby_since_s: float | None = None
        self.is_staggered = False
        self.is_connected = False
        self.is_logon_sent = False
        self.is_logged_on = False
        # The messages of an abandoned session may still precede StandbyAccepted.
        self.is_leaving_session = False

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

    encode_logon: Callable[[], bytes]
    encode_standby: Callable[[bool], bytes]
    finish_session: Callable[[Message], None]
    start_session: Callable[[IngressLink, Message], None]
    end_session: Callable[[], None]
    process_outcomes: Callable[[Message], None]


class IngressConnector:
    """Follows "Moving to another ingress" in the gateway protocol, with one task for each link."""

    def __init__(
        self,
        endpoints: Sequence[Endpoint],
        tls_context: ssl.SSLContext,
        create_prober: Callable[[], Prober],
        callbacks: SessionCallbacks,
        logon_timeout_s: float | None,
    ) -> None:
        # A first logon has no lease, and waits longer for the preferred worker.
        self._first_dial_delay_s = min(CONNECT_TIMEOUT_S, (logon_timeout_s or math.inf) / 2)
        self._endpoints = endpoints
        # Without a session, every node is tried concurrently. One link at a time sends a logon.
        self._attempts_by_node: dict[str, IngressLink] = {}
        self._tls_context = tls_context
        self._create_prober = create_prober
        self._callbacks = callbacks
        self._active: IngressLink | None = None
        self._standby: IngressLink | None = None
        # Tries the preferred worker, and replaces `_standby` only once that has accepted it. On
        # the session's node it is no use in a failover, so it stays beside `_standby` until a Move.
        self._candidate: IngressLink | None = None
        self._is_move_requested = False
        self.last_failure = "no endpoint has answered"
        self.receipt = ""

    async def run_links(self) -> None:
        """Runs until it is cancelled, or raises the error that a retry cannot cure."""
        self._fatal_error = asyncio.get_running_loop().create_future()
        self._has_logged_on = False
        self._reconnect_timeout_s: float | None = None
        self._start_dialing(_PREFERRED_INDEX, self._first_dial_delay_s, has_failed=False)
        try:
            await self._fatal_error
        finally:
            self._callbacks.end_session()
            links = (self._active, self._standby, self._candidate, *self._attempts_by_node.values())
            tasks = {link.task for link in links if link}
            self._attempts_by_node.clear()
            self._standby = self._candidate = None
            self._is_move_requested = False
            for task in tasks:
                task.cancel()
            await asyncio.wait(tasks)

    def _start_link(self, endpoint_index: int, delay_s: float) -> IngressLink:
        link = IngressLink(endpoint_index, self._create_prober())
        link.task = asyncio.create_task(self._run_link(link, delay_s))
        return link

    async def _run_link(self, link: IngressLink, delay_s: float) -> None:
        endpoint = self._endpoints[link.endpoint_index]
        try:
            await self._wait_for_start(link, delay_s)
            link.connection = await Connection.open(
                messages.SCHEMA_ID,
                endpoint.host,
                endpoint.port,
                (self._tls_context, endpoint.node),
                self._reconnect_timeout_s,
                link.prober.socket_times,
            )
            link.is_connected = True
            if self._is_attempt(link):
                self._log_on_with_connected_attempt()
            else:
                self._send_standby(link)
            while True:
                message = await link.connection.receive(
                    link.silence_timeout_s, messages.SCHEMA_VERSION
                )
                self._process_message(link, message)
        except CONNECTION_ERRORS as error:
            if link is self._active:
                self.last_failure = f"{endpoint.node}: {error!r}"
                self._replace_active(link)
            elif link is self._standby:
                self._restart_standby(link.endpoint_index + 1)
            elif link is self._candidate:
                self._candidate = None
            elif self._is_attempt(link):
                self.last_failure = f"{endpoint.node}: {error!r}"
                self._repeat_attempt(link)
        except Exception as error:
            if not self._fatal_error.done():
                self._fatal_error.set_exception(error)
        finally:
            if link.is_connected:
                link.connection.close()

    def _process_message(self, link: IngressLink, message: Message) -> None:
        if link.is_leaving_session and message.template_id != messages.STANDBY_ACCEPTED:
            return
        link.is_leaving_session = False
        match message.template_id:
            case messages.STATUS:
                market_time_ns, interval_ns, _, timeout_ms, link.clock_status = (
                    message.unpack_fields("qiiiB")
                )
                link.sequence_limit, link.allowance_bytes = message.unpack_fields("41xqi")
                (link.unreceived_sequence,) = message.unpack_fields("21xq")
                link.prober.record_timestamp(market_time_ns, message.receive_time_ns)
                link.frame_interval_s, link.silence_timeout_s = interval_ns / 1e9, timeout_ms / 1e3
            case messages.LOGON_ACCEPTED:
                self._accept_logon(link, message)
            case messages.OUTCOMES | messages.STORED_OUTCOMES if link.is_logged_on:
                self._callbacks.process_outcomes(message)
            case messages.STANDBY_ACCEPTED if not link.is_logon_sent:
                (market_time_ns,) = message.unpack_fields("q")
                if self._active and self._active.is_logged_on and link is not self._candidate:
                    echo = messages.encode_standby_echo(market_time_ns, message.receive_time_ns)
                    self._active.connection.send(echo)
                self._accept_standby(link)
            case messages.RECEIPT:
                self.receipt = message.decode_text()
            case messages.MOVE:
                if link is self._candidate:
                    self._adopt_candidate()
                self._start_move(link)
            case messages.SESSION_CLOSED if link.is_logon_sent:
                self._handle_closed_session(link, message)
            case messages.DISCONNECT:
                (code,) = message.unpack_fields("B")
                is_fatal = link.is_logon_sent and code in messages.FATAL_DISCONNECT_CODES
                raise (ServiceError if is_fatal else ConnectionError)(message.decode_text())

    def _send_logon(self, link: IngressLink) -> None:
        link.is_logon_sent = True
        link.silence_timeout_s = self._reconnect_timeout_s or _FIRST_REPLY_TIMEOUT_S
        link.connection.send(self._callbacks.encode_logon())

    def _send_standby(self, link: IngressLink) -> None:
        """Also ends the session or logon of `link`."""
        link.is_leaving_session = link.is_logon_sent
        link.is_logon_sent = link.is_logged_on = False
        link.standby_since_s = None
        link.silence_timeout_s = _FIRST_REPLY_TIMEOUT_S
        link.connection.send(
            self._callbacks.encode_standby(link.endpoint_index == _PREFERRED_INDEX)
        )

    def _handle_closed_session(self, link: IngressLink, message: Message) -> None:
        (code,) = message.unpack_fields("B")
        if link is not self._active:
            # The move was rejected, and only another request repeats it.
            self._is_move_requested = False
            self._send_standby(link)
        elif self._standby and self._standby.is_logon_sent:
            self._callbacks.end_session()
            self._is_move_requested = False
            self._active, self._standby = self._standby, link
            self._send_standby(link)
        elif code == messages.EVICTED_DISCONNECT_CODE:
            # The worker runs again, and moving would overload the others.
            self._callbacks.end_session()
            self._is_move_requested = link.is_logged_on = False
            self._send_logon(link)
        else:
            raise ConnectionError(message.decode_text())

    def _accept_logon(self, link: IngressLink, message: Message) -> None:
        if link is not self._active and self._active:
            self._callbacks.finish_session(message)
            self._send_standby(self._active)
            self._active, self._standby = link, self._active
        self._stop_dialing()
        self._callbacks.end_session()
        link.is_logged_on = True
        self._reconnect_timeout_s = max(_MIN_RECONNECT_TIMEOUT_S, link.silence_timeout_s)
        self._is_move_requested = False
        self._callbacks.start_session(link, message)
        standby = self._standby if self._has_logged_on else None
        self._has_logged_on = True
        if not standby or not self._is_standby_candidate(standby.endpoint_index):
            self._restart_standby(_PREFERRED_INDEX)

    def _accept_standby(self, link: IngressLink) -> None:
        """Handles the first `StandbyAccepted`, and its repetitions."""
        now_s = asyncio.get_running_loop().time()
        link.standby_since_s = link.standby_since_s or now_s
        if link is self._candidate:
            if not self._is_standby_candidate(_PREFERRED_INDEX) and self._can_replace_standby():
                return
            self._adopt_candidate()
        if self._is_move_requested:
            self._send_logon(link)
        elif not self._candidate and self._can_replace_standby():
            self._candidate = self._start_link(_PREFERRED_INDEX, _PREFERRED_RETRY_INTERVAL_S)

    def _adopt_candidate(self) -> None:
        if not self._standby or not self._can_replace_standby():
            raise ConnectionError("the gateway has another standby connection")
        self._standby.task.cancel()
        self._standby, self._candidate = self._candidate, None

    def _can_replace_standby(self) -> bool:
        return (
            self._active is not None
            and self._standby is not None
            and _PREFERRED_INDEX not in (self._active.endpoint_index, self._standby.endpoint_index)
            and not self._standby.is_logon_sent
        )

    def _start_move(self, link: IngressLink) -> None:
        # A Move message can cross the logon with which its link became active.
        if not self._active or not self._active.is_logged_on:
            return
        self._is_move_requested |= link is self._active
        standby = self._standby
        if standby and not standby.is_connected:
            self._restart_standby(standby.endpoint_index, delay_s=0)
        elif standby and standby.standby_since_s and not standby.is_logon_sent:
            self._send_logon(standby)

    def _replace_active(self, failed: IngressLink) -> None:
        self._callbacks.end_session()
        self._is_move_requested = False
        standby = self._standby
        if standby and standby.standby_since_s:
            self._active, self._standby = standby, None
            self._stop_dialing()
            if not standby.is_logon_sent:
                self._send_logon(standby)
        elif self._is_attempt(failed):
            self._active = None
            self._repeat_attempt(failed)
            self._log_on_with_connected_attempt()
        else:
            self._start_dialing(failed.endpoint_index, _CONCURRENT_DIAL_DELAY_S, has_failed=True)

    def _start_dialing(self, endpoint_index: int, delay_s: float, *, has_failed: bool) -> None:
        """Tries one node at once, and the others after `delay_s` or the first failure."""
        self._active = None
        self._has_attempt_failed = asyncio.Event()
        indexes_by_node: dict[str, int] = {}
        for distance in range(len(self._endpoints)):
            index = (endpoint_index + distance) % len(self._endpoints)
            indexes_by_node.setdefault(self._endpoints[index].node, index)
        indexes = list(indexes_by_node.values())
        if has_failed:
            indexes = [*indexes[1:], self._find_next_worker(endpoint_index)]
        for index in indexes:
            self._start_attempt(index, 0 if index == indexes[0] else delay_s).is_staggered = True

    def _start_attempt(self, endpoint_index: int, delay_s: float) -> IngressLink:
        link = self._start_link(endpoint_index, delay_s)
        self._attempts_by_node[self._endpoints[endpoint_index].node] = link
        return link

    def _repeat_attempt(self, failed: IngressLink) -> None:
        self._has_attempt_failed.set()
        # The node moves to the end, so that every other node gets its turn to log on.
        del self._attempts_by_node[self._endpoints[failed.endpoint_index].node]
        self._start_attempt(self._find_next_worker(failed.endpoint_index), _RETRY_DELAY_S)

    def _stop_dialing(self) -> None:
        for link in self._attempts_by_node.values():
            if link is not self._active:
                link.task.cancel()
        self._attempts_by_node.clear()

    def _is_attempt(self, link: IngressLink) -> bool:
        return link in self._attempts_by_node.values()

    async def _wait_for_start(self, link: IngressLink, delay_s: float) -> None:
        if link.is_staggered:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(delay_s):
                    await self._has_attempt_failed.wait()
        else:
            await asyncio.sleep(delay_s)

    def _log_on_with_connected_attempt(self) -> None:
        for link in self._attempts_by_node.values():
            if link.is_connected and not self._active:
                self._active = link
                self._send_logon(link)

    def _find_next_worker(self, endpoint_index: int) -> int:
        nodes = [endpoint.node for endpoint in self._endpoints]
        return (2 * nodes).index(nodes[endpoint_index], endpoint_index + 1) % len(nodes)

    def _restart_standby(self, first_index: int, delay_s: float | None = None) -> None:
        """Replaces the standby link by one to the first candidate from `first_index` on."""
        for link in filter(None, (self._standby, self._candidate)):
            link.task.cancel()
        self._candidate = None
        if delay_s is None:
            is_urgent = self._is_move_requested
            delay_s = _RETRY_DELAY_S if is_urgent else random.uniform(*_STANDBY_DELAY_RANGE_S)
        count = len(self._endpoints)
        indexes = ((first_index + distance) % count for distance in range(count))
        index = next(filter(self._is_standby_candidate, indexes), None)
        self._standby = None if index is None else self._start_link(index, delay_s)

    def _is_standby_candidate(self, index: int) -> bool:
        """The candidates are the first worker of each other node, or else the preferred worker."""
        if not self._active or index == self._active.endpoint_index:
            return False
        nodes = [endpoint.node for endpoint in self._endpoints]
        return nodes.index(nodes[index]) == index and (
            nodes[index] != nodes[self._active.endpoint_index] or len(set(nodes)) == 1
        )
