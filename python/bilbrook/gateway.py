"""The client that submits orders or publishes results."""

import asyncio
import contextlib
import itertools
import secrets
import time
from collections.abc import Callable
from typing import Self

from bilbrook import gateway_messages as messages
from bilbrook.credentials import Credentials, Endpoint
from bilbrook.gateway_messages import Order, Outcome
from bilbrook.wire import CONNECTION_ERRORS, Connection, Prober, ServiceError

_RETRY_DELAY_S = 0.1
_LOGON_SILENCE_TIMEOUT_S = 2.0
_MAX_OUTSTANDING_COUNT = 100_000
_MIN_FRAME_INTERVAL_NS = 250_000


class Gateway:
    """One gateway's session, as an async context manager that logs on when it is entered.

    It reconnects by itself and resends without duplicates. The service waits only milliseconds for
    a gateway, so orders are refused as late if other code blocks the event loop.

    `gateway_id` defaults to the firm's first. `reported_bound_ns` is the largest error of this
    host's clock, if known. `on_missed_outcome` receives the outcomes that an earlier process of
    this gateway did not confirm.
    """

    def __init__(
        self,
        credentials: Credentials,
        gateway_id: int | None = None,
        *,
        reported_bound_ns: int | None = None,
        is_publisher: bool = False,
        logon_timeout_s: float = 30,
        on_missed_outcome: Callable[[Outcome], None] = lambda _: None,
    ) -> None:
        if not credentials.gateway_ids or not credentials.ingresses:
            raise ValueError(f"firm {credentials.firm} has no gateway or no ingress endpoint")
        if gateway_id is None:
            gateway_id = credentials.gateway_ids[0]
        if gateway_id not in credentials.gateway_ids:
            raise ValueError(f"gateway_id {gateway_id} is not one of {credentials.gateway_ids}")
        self._credentials = credentials
        self._gateway_id = gateway_id
        self._reported_bound_ns = reported_bound_ns
        self._is_publisher = is_publisher
        self._logon_timeout_s = logon_timeout_s
        self._on_missed_outcome = on_missed_outcome
        self._tls_context = credentials.create_tls_context()
        self._instance_id = secrets.randbits(63)
        self._outstanding: dict[int, tuple[Order, asyncio.Future[Outcome]]] = {}
        self._next_sequence = 0
        self._confirmed_sequence = 0
        self._session: tuple[Connection, Prober] | None = None
        self._first_unsent_sequence = 0
        self._frame_time_ns = 0
        self._frame_interval_s = 0.001
        self._has_logged_on = asyncio.Event()
        self._has_unsent_orders = asyncio.Event()
        self._last_failure = "no endpoint has answered"
        self._error: Exception | None = ServiceError("the gateway has not been entered")
        self.clock_status = 0
        """The service's latest verdict on this clock, as numbered in the gateway protocol."""

    async def __aenter__(self) -> Self:
        self._error = None
        self._task = asyncio.create_task(self._run_sessions())
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(self._has_logged_on.wait(), self._logon_timeout_s)
        if self._next_sequence == 0:
            error = self._error or TimeoutError(
                f"no logon within {self._logon_timeout_s} s: {self._last_failure}"
            )
            await self.__aexit__()
            raise error
        return self

    async def __aexit__(self, *_: object) -> None:
        self._task.cancel()
        await asyncio.wait([self._task])
        self._fail_outstanding(ServiceError("the gateway was closed; the outcome is unknown"))

    def submit(self, payload: bytes) -> asyncio.Future[Outcome]:
        """Stamps and queues an order. Raises asyncio.QueueFull while too many are outstanding."""
        if self._error is not None:
            raise self._error
        if len(payload) > messages.MAX_PAYLOAD_LENGTH:
            raise ValueError(
                f"payload has {len(payload)} bytes, above {messages.MAX_PAYLOAD_LENGTH}"
            )
        if len(self._outstanding) >= _MAX_OUTSTANDING_COUNT:
            raise asyncio.QueueFull(f"{_MAX_OUTSTANDING_COUNT} orders have no outcome yet")
        future: asyncio.Future[Outcome] = asyncio.get_running_loop().create_future()
        self._outstanding[self._next_sequence] = (Order(time.time_ns(), bytes(payload)), future)
        self._next_sequence += 1
        self._has_unsent_orders.set()
        # A caller that submits in a loop does not yield to the sending task.
        if self._session and time.monotonic_ns() - self._frame_time_ns > _MIN_FRAME_INTERVAL_NS:
            self._send_frame(*self._session)
        return future

    async def _run_sessions(self) -> None:
        for attempt, endpoint in enumerate(itertools.cycle(self._credentials.ingresses), 1):
            try:
                await self._run_session(endpoint, attempt)
            except CONNECTION_ERRORS as error:
                self._last_failure = f"{endpoint.node}: {error!r}"
                await asyncio.sleep(_RETRY_DELAY_S)
            except Exception as error:
                self._fail_outstanding(error)
                return

    async def _run_session(self, endpoint: Endpoint, attempt: int) -> None:
        tls = (self._tls_context, endpoint.node)
        connection = await Connection.open(messages.SCHEMA_ID, endpoint.host, endpoint.port, tls)
        with contextlib.ExitStack() as cleanup:
            cleanup.callback(connection.close)
            connection.send(self._encode_logon(attempt))
            prober = Prober(self._reported_bound_ns)
            timeout_s = _LOGON_SILENCE_TIMEOUT_S
            while True:
                message = await connection.receive(timeout_s)
                match message.template_id:
                    case messages.STATUS:
                        market_time_ns, interval_ns, _, timeout_ms, self.clock_status = (
                            message.unpack_fields("qiiiB")
                        )
                        prober.record_timestamp(market_time_ns, message.receive_time_ns)
                        self._frame_interval_s, timeout_s = interval_ns / 1e9, timeout_ms / 1e3
                    case messages.LOGON_ACCEPTED:
                        sequences = message.unpack_fields("qq")
                        self._first_unsent_sequence = self._accept_logon(*sequences)
                        self._session = (connection, prober)
                        sender = asyncio.create_task(self._send_frames(connection, prober))
                        cleanup.callback(self._end_session, sender)
                    case messages.OUTCOMES:
                        for outcome in messages.decode_outcomes(message.data):
                            self._deliver_outcome(outcome)
                    case messages.DISCONNECT:
                        (code,) = message.unpack_fields("B")
                        is_fatal = code <= messages.LAST_FATAL_DISCONNECT_CODE
                        raise (ServiceError if is_fatal else ConnectionError)(message.decode_text())

    def _encode_logon(self, attempt: int) -> bytes:
        return messages.encode_logon(
            self._credentials.firm,
            self._credentials.token,
            self._gateway_id,
            self._instance_id,
            attempt,
            is_reconnect=self._next_sequence > 0,
            is_publisher=self._is_publisher,
        )

    def _accept_logon(self, next_sequence: int, first_unconfirmed_sequence: int) -> int:
        """Returns the first order to send."""
        if self._next_sequence == 0:
            self._next_sequence = next_sequence
            self._confirmed_sequence = first_unconfirmed_sequence - 1
            self._has_logged_on.set()
        elif not (
            first_unconfirmed_sequence - 1 <= self._confirmed_sequence
            and self._confirmed_sequence < next_sequence <= self._next_sequence
        ):
            raise ServiceError(
                f"the service expects order {next_sequence} and has the outcomes from"
                f" {first_unconfirmed_sequence} on, but orders up to"
                f" {self._confirmed_sequence} have outcomes and the next is {self._next_sequence}"
            )
        return next_sequence

    def _end_session(self, sender: asyncio.Task[None]) -> None:
        self._session = None
        sender.cancel()

    def _send_frame(self, connection: Connection, prober: Prober) -> None:
        sequences = range(self._first_unsent_sequence, self._next_sequence)
        orders = [self._outstanding[sequence][0] for sequence in sequences]
        probe = prober.sample_probe()
        base_time_ns = orders[0].stamp_ns if orders else probe[0]
        connection.send(
            messages.encode_frames(
                sequences.start, self._confirmed_sequence, base_time_ns, probe, orders
            )
        )
        self._first_unsent_sequence = sequences.stop
        self._frame_time_ns = time.monotonic_ns()
        self._has_unsent_orders.clear()

    async def _send_frames(self, connection: Connection, prober: Prober) -> None:
        while True:
            self._send_frame(connection, prober)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(self._frame_interval_s):
                    await self._has_unsent_orders.wait()

    def _deliver_outcome(self, outcome: Outcome) -> None:
        if outcome.gateway_sequence <= self._confirmed_sequence:
            return
        self._confirmed_sequence = outcome.gateway_sequence
        _, future = self._outstanding.pop(outcome.gateway_sequence, (None, None))
        if future is None:
            self._on_missed_outcome(outcome)
        elif not future.cancelled():
            future.set_result(outcome)

    def _fail_outstanding(self, error: Exception) -> None:
        self._error = self._error or error
        self._has_logged_on.set()
        for _, future in self._outstanding.values():
            if not future.cancelled():
                future.set_exception(self._error)
        self._outstanding.clear()
