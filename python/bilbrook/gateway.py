"""The client that submits orders or publishes results."""

import asyncio
import contextlib
import itertools
import secrets
import time
from collections.abc import Callable
from typing import Self

from bilbrook import gateway_messages as messages
from bilbrook.confirmation import ConfirmationTracker
from bilbrook.credentials import Credentials
from bilbrook.gateway_messages import Order, Outcome
from bilbrook.ingress_connector import IngressConnector, IngressLink, SessionCallbacks
from bilbrook.outcome_future import GuardedCallback, OutcomeFuture
from bilbrook.wire import UNOBSERVED_BOUND_NS, Message, Prober, ServiceError, SystemClock

_MAX_OUTSTANDING_COUNT = 100_000
_MIN_FRAME_INTERVAL_NS = 250_000


class Gateway:
    """One gateway's session, as an async context manager that logs on when it is entered.

    It moves to another ingress by itself and resends without duplicates. The service waits only
    milliseconds for a gateway, so orders are refused as late if other code blocks the event loop.

    `gateway_id` defaults to the firm's first. `reported_bound_ns` is the largest error of this
    host's clock, if known. `on_missed_outcome` receives the outcomes that an earlier process of
    this gateway did not confirm, and those whose future was cancelled.

    An outcome is confirmed after its future's callbacks have run and the awaiting task has resumed,
    also through `gather` or `wait`. If a callback raises, the gateway stops, and its next client
    receives the unconfirmed outcomes.
    """

    def __init__(
        self,
        credentials: Credentials,
        gateway_id: int | None = None,
        *,
        reported_bound_ns: int | None = None,
        is_publisher: bool = False,
        receipt: str = "",
        logon_timeout_s: float | None = 30,
        on_missed_outcome: Callable[[Outcome], None] = lambda _: None,
    ) -> None:
        if not credentials.gateway_ids or not credentials.ingresses:
            raise ValueError(f"firm {credentials.firm} has no gateway or no ingress endpoint")
        if gateway_id is None:
            gateway_id = credentials.gateway_ids[0]
        if gateway_id not in credentials.gateway_ids:
            raise ValueError(f"gateway_id {gateway_id} is not one of {credentials.gateway_ids}")
        if len(receipt) > messages.MAX_RECEIPT_LENGTH:
            raise ValueError(
                f"receipt has {len(receipt)} characters, above {messages.MAX_RECEIPT_LENGTH}"
            )
        self._credentials = credentials
        self._gateway_id = gateway_id
        self._is_publisher = is_publisher
        self._logon_timeout_s = logon_timeout_s
        self._on_missed_outcome = GuardedCallback(on_missed_outcome, self._stop_on_failure)
        callbacks = SessionCallbacks(
            self._encode_logon,
            self._encode_standby,
            self._start_session,
            self._end_session,
            self._process_outcomes,
            self._handle_throttling,
        )
        self._clock = SystemClock()
        self._connector = IngressConnector(
            credentials.ingresses,
            credentials.create_tls_context(),
            lambda: Prober(reported_bound_ns, self._clock),
            callbacks,
            logon_timeout_s,
        )
        self._connector.receipt = receipt
        self._logon_attempts = itertools.count(1)
        self._instance_id = secrets.randbits(63)
        self._outstanding: dict[int, tuple[Order, OutcomeFuture]] = {}
        self._next_sequence = 0
        self._delivered_sequence = 0
        self._confirmation = ConfirmationTracker(0, 1, self._outstanding)
        self._epoch = 0
        self._link: IngressLink | None = None
        self._sender: asyncio.Task[None] | None = None
        self._first_unsent_sequence = 0
        self._frame_time_ns = 0
        self._frame_step_count: int | None = None
        self._has_logged_on = asyncio.Event()
        self._has_unsent_orders = asyncio.Event()
        self._error: Exception | None = ServiceError("the gateway has not been entered")
        self._callback_error: ServiceError | None = None

    @property
    def clock_status(self) -> int:
        """The service's latest status of this clock, as numbered in the gateway protocol."""
        return self._link.clock_status if self._link else 0

    @property
    def epoch(self) -> int:
        """Identifies the history that sequence numbers refer to. A restore changes it."""
        return self._epoch

    @property
    def receipt(self) -> str:
        """The latest proof of what the service has committed, or an empty string.

        Pass it as `receipt` to the next process, whose logon then reveals a rollback of the log.
        """
        return self._connector.receipt

    async def __aenter__(self) -> Self:
        self._error = self._callback_error = None
        # Each entry is a new client, which receives the unconfirmed outcomes of the previous one.
        self._instance_id = secrets.randbits(63)
        self._next_sequence = self._epoch = 0
        # An event belongs to the first event loop that waits for it.
        self._has_logged_on, self._has_unsent_orders = asyncio.Event(), asyncio.Event()
        self._task = asyncio.create_task(self._run_connector())
        try:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(self._logon_timeout_s):
                    await self._has_logged_on.wait()
            if self._next_sequence == 0:
                raise self._error or TimeoutError(
                    f"no logon within {self._logon_timeout_s} s: {self._connector.last_failure}"
                )
        except BaseException as error:
            await self.__aexit__(type(error))
            raise
        return self

    async def __aexit__(self, exception_type: object = None, *_: object) -> None:
        self._stop_client(ServiceError("the gateway was closed; the outcome is unknown"))
        await asyncio.wait([self._task])
        if self._callback_error and exception_type is None:
            raise self._callback_error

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
        future = OutcomeFuture(self._stop_on_failure, self._report_missed_outcome)
        stamp_ns, _ = self._clock.read_times_ns()
        order = Order(stamp_ns, bytes(payload), self._clock.step_count)
        self._outstanding[self._next_sequence] = (order, future)
        self._next_sequence += 1
        self._has_unsent_orders.set()
        # A caller that submits in a loop does not yield to the sending task.
        if time.monotonic_ns() - self._frame_time_ns > _MIN_FRAME_INTERVAL_NS:
            self.flush()
        return future

    def flush(self) -> None:
        """Sends the queued orders now. Call it before code that blocks the event loop."""
        if self._sender and self._link and self._has_unsent_orders.is_set():
            self._send_frame(self._link)

    async def _run_connector(self) -> None:
        try:
            await self._connector.run_links()
        except Exception as error:
            self._fail_outstanding(error)

    def _encode_logon(self) -> bytes:
        return messages.encode_logon(
            self._credentials.firm,
            self._credentials.token,
            self._gateway_id,
            self._instance_id,
            next(self._logon_attempts),
            epoch=self._epoch,
            receipt=self.receipt,
            is_publisher=self._is_publisher,
        )

    def _encode_standby(self, is_preferred: bool) -> bytes:
        return messages.encode_standby(
            self._credentials.firm,
            self._credentials.token,
            self._gateway_id,
            is_publisher=self._is_publisher,
            is_preferred=is_preferred,
        )

    def _start_session(self, link: IngressLink, message: Message) -> None:
        if self._error is not None:
            return
        self._first_unsent_sequence = self._accept_logon(*message.unpack_fields("qqq"))
        self._link = link
        self._frame_step_count = None
        self._sender = asyncio.create_task(self._send_frames(link))

    def _accept_logon(self, next_sequence: int, first_unconfirmed_sequence: int, epoch: int) -> int:
        """Returns the first order to send."""
        if self._next_sequence == 0:
            self._next_sequence = next_sequence
            self._delivered_sequence = first_unconfirmed_sequence - 1
            self._confirmation = ConfirmationTracker(
                self._delivered_sequence, next_sequence, self._outstanding
            )
            self._epoch = epoch
            self._has_logged_on.set()
        elif epoch != self._epoch:
            raise ServiceError(
                f"the log was restored: its epoch is {epoch}, expected {self._epoch}"
            )
        elif not (
            first_unconfirmed_sequence - 1 <= self._delivered_sequence
            and self._delivered_sequence < next_sequence <= self._next_sequence
        ):
            raise ServiceError(
                f"the service expects order {next_sequence} and has the outcomes from"
                f" {first_unconfirmed_sequence} on, but orders up to"
                f" {self._delivered_sequence} have outcomes and the next is {self._next_sequence}"
            )
        return next_sequence

    def _end_session(self) -> None:
        if self._sender:
            self._sender.cancel()
            self._sender = None

    def _send_frame(self, link: IngressLink) -> None:
        sequences = range(self._first_unsent_sequence, self._next_sequence)
        orders = [self._outstanding[sequence][0] for sequence in sequences]
        probe = link.prober.sample_probe()
        # The ingress knows the clock only as of this probe and the session's previous one.
        probed_step_counts = (self._frame_step_count, probe.step_count)
        if any(order.step_count not in probed_step_counts for order in orders):
            probe = probe._replace(reported_bound_ns=UNOBSERVED_BOUND_NS)
        self._frame_step_count = probe.step_count
        base_time_ns = orders[0].stamp_ns if orders else probe.reading_ns
        link.connection.send(
            messages.encode_frames(
                sequences.start, self._confirmation.confirmed_sequence, base_time_ns, probe, orders
            )
        )
        self._first_unsent_sequence = sequences.stop
        self._frame_time_ns = time.monotonic_ns()
        self._has_unsent_orders.clear()

    async def _send_frames(self, link: IngressLink) -> None:
        while True:
            self._send_frame(link)
            self._confirmation.schedule_confirmation(self._delivered_sequence)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(link.frame_interval_s):
                    await self._has_unsent_orders.wait()

    def _process_outcomes(self, message: Message) -> None:
        for outcome in messages.decode_outcomes(message.data):
            if outcome.gateway_sequence > self._delivered_sequence and self._error is None:
                self._deliver_outcome(outcome)
        self._confirmation.schedule_confirmation(self._delivered_sequence)

    def _handle_throttling(self) -> None:
        """Above the quota, the orders up to a barrier get no outcome before a confirmation."""
        self._confirmation.confirm_outcomes(self._delivered_sequence)

    def _deliver_outcome(self, outcome: Outcome) -> None:
        if not self._delivered_sequence + 1 == outcome.gateway_sequence < self._next_sequence:
            raise ServiceError(
                f"the outcome of order {outcome.gateway_sequence} does not continue the outstanding"
                f" orders [{self._delivered_sequence + 1}, {self._next_sequence})"
            )
        self._delivered_sequence = outcome.gateway_sequence
        _, future = self._outstanding.pop(outcome.gateway_sequence, (None, None))
        if future is None or future.cancelled():
            self._report_missed_outcome(outcome)
        else:
            future.set_result(outcome)
            self._confirmation.add_resolved_future(outcome.gateway_sequence, future)

    def _report_missed_outcome(self, outcome: Outcome) -> None:
        # The guard has stopped the client with the exception as the cause.
        with contextlib.suppress(Exception):
            self._on_missed_outcome(outcome)

    def _stop_on_failure(self, cause: BaseException) -> None:
        if self._error is None:
            error = ServiceError(f"an outcome callback failed: {cause!r}")
            error.__cause__ = cause
            self._callback_error = error
            self._stop_client(error)

    def _stop_client(self, error: Exception) -> None:
        self._end_session()
        self._task.cancel()
        self._fail_outstanding(error)

    def _fail_outstanding(self, error: Exception) -> None:
        self._error = self._error or error
        self._has_logged_on.set()
        for _, future in self._outstanding.values():
            if not future.cancelled():
                future.set_exception(self._error)
        self._outstanding.clear()
