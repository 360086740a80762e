"""The client that submits orders or publishes results."""

import asyncio
import contextlib
import inspect
import itertools
import secrets
import time
from collections.abc import Callable
from typing import Self, TypeVar

from bilbrook import gateway_messages as messages
from bilbrook.confirmation import ConfirmationTracker
from bilbrook.credentials import Credentials, Endpoint
from bilbrook.gateway_messages import Order, Outcome
from bilbrook.ingress_connector import IngressConnector, IngressLink, SessionCallbacks
from bilbrook.lease_renewal import renew_lease
from bilbrook.outcome_receiver import OutcomeReceiver, OutcomesExpiredError
from bilbrook.results import encode_label, encode_snapshot_flags
from bilbrook.wire import UNOBSERVED_BOUND_NS, Message, Prober, ServiceError, SystemClock

_MAX_OUTSTANDING_COUNT = 100_000
_MIN_FRAME_INTERVAL_NS = 250_000

_T = TypeVar("_T")


class Gateway:
    """One gateway's session, as an async context manager that logs on when it is entered.

    It moves to another ingress by itself and resends without duplicates. The service waits only
    milliseconds for a gateway, so orders are refused as late if other code blocks the event loop.

    `gateway_id` defaults to the firm's first. `reported_bound_ns` is the largest error of this
    host's clock, if known. A publisher with `is_standby` raises `OccupiedError` instead of fencing
    a live one.

    `on_outcome` receives every outcome in gateway sequence, before its future is resolved. It
    starts at `outcomes_from`, or else at the first outcome that an earlier client did not confirm.
    `on_missed_outcome` receives only those without a future, or with a cancelled one.
    `on_outcomes_expired` receives the gateway sequence numbers whose outcomes retention has
    deleted; without it, they raise `OutcomesExpiredError`. If a callback raises, the gateway stops.
    """

    def __init__(
        self,
        credentials: Credentials,
        gateway_id: int | None = None,
        *,
        reported_bound_ns: int | None = None,
        is_publisher: bool = False,
        is_standby: bool = False,
        receipt: str = "",
        logon_timeout_s: float | None = 30,
        outcomes_from: int | None = None,
        on_outcome: Callable[[Outcome], None] | None = None,
        on_missed_outcome: Callable[[Outcome], None] | None = None,
        on_outcomes_expired: Callable[[range], None] | None = None,
    ) -> None:
        if not credentials.gateway_ids or not credentials.ingresses:
            raise ValueError(f"firm {credentials.firm} has no gateway or no ingress endpoint")
        if gateway_id is None:
            gateway_id = credentials.gateway_ids[0]
        if gateway_id not in credentials.gateway_ids:
            raise ValueError(f"gateway_id {gateway_id} is not one of {credentials.gateway_ids}")
        if is_standby and not is_publisher:
            raise ValueError("is_standby needs is_publisher")
        if len(receipt) > messages.MAX_RECEIPT_LENGTH:
            raise ValueError(
                f"receipt has {len(receipt)} characters, above {messages.MAX_RECEIPT_LENGTH}"
            )
        if outcomes_from is not None and outcomes_from < 1:
            raise ValueError(f"outcomes_from must be at least 1, but is {outcomes_from}")
        for callback in (on_outcome, on_missed_outcome, on_outcomes_expired):
            if inspect.iscoroutinefunction(callback):
                raise TypeError(f"the callback {callback!r} must not be a coroutine function")
        self._credentials = credentials
        self._gateway_id = gateway_id
        self._is_publisher = is_publisher
        self._is_standby = is_standby
        self._logon_timeout_s = logon_timeout_s
        self._outcomes_from = outcomes_from
        self._on_outcome = on_outcome
        self._on_missed_outcome = on_missed_outcome
        self._on_outcomes_expired = on_outcomes_expired
        callbacks = SessionCallbacks(
            self._start_logon,
            self._encode_standby,
            lambda: self._first_unsent_sequence,
            self._finish_session,
            self._start_session,
            self._end_session,
            self._process_outcomes,
        )
        self._clock = SystemClock()
        self._connector = IngressConnector(
            credentials,
            lambda: Prober(reported_bound_ns, self._clock),
            callbacks,
            logon_timeout_s,
        )
        self._connector.receipt = receipt
        self._logon_attempts = itertools.count(1)
        self._instance_id = secrets.randbits(63)
        self._outstanding: dict[int, tuple[Order, asyncio.Future[Outcome]]] = {}
        self._next_sequence = 0
        # The number of this client's first order, or 0 before its first logon.
        self._first_sequence = 0
        # The first order that had no outcome when the latest logon was sent.
        self._logon_outcome_sequence = 0
        self._confirmation = ConfirmationTracker(0, is_automatic=True)
        self._receiver = self._create_receiver(1)
        self._epoch = 0
        self._link: IngressLink | None = None
        self._sender: asyncio.Task[None] | None = None
        self._renewer: asyncio.Task[None] | None = None
        self._renewal_numbers = itertools.count(1)
        self._has_lease = False
        self._first_unsent_sequence = 0
        self._frame_time_ns = 0
        self._frame_step_count: int | None = None
        self._has_progress = asyncio.Event()
        self._has_unsent_orders = asyncio.Event()
        self._error: Exception | None = ServiceError("the gateway has not been entered")
        self._callback_error: ServiceError | None = None

    @property
    def clock_status(self) -> int:
        """The service's latest status of this clock, as numbered in the gateway protocol."""
        return self._link.clock_status if self._link else 0

    @property
    def next_gateway_sequence(self) -> int:
        """The gateway sequence number of the next submitted order."""
        return self._next_sequence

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

    @property
    def advertised_ingresses(self) -> tuple[Endpoint, ...]:
        """The ingress workers that the service last named, also after `OccupiedError`."""
        return tuple(self._connector.advertised_endpoints)

    async def __aenter__(self) -> Self:
        self._error = self._callback_error = None
        # Each entry is a new client, which receives the unconfirmed outcomes of the previous one.
        self._instance_id = secrets.randbits(63)
        self._first_sequence = self._next_sequence = self._epoch = 0
        self._link = None
        # An event belongs to the first event loop that waits for it.
        self._has_progress, self._has_unsent_orders = asyncio.Event(), asyncio.Event()
        self._task = asyncio.create_task(self._run_connector())
        try:
            await self._wait_until_ready()
        except BaseException as error:
            await self.__aexit__(type(error))
            raise
        return self

    async def __aexit__(self, exception_type: object = None, *_: object) -> None:
        self._stop_client(ServiceError("the gateway was closed; the outcome is unknown"))
        await asyncio.wait([self._task])
        if self._callback_error and exception_type is None:
            raise self._callback_error

    def submit(self, payload: bytes, *, is_cancel_only: bool = False) -> asyncio.Future[Outcome]:
        """Stamps and queues an order.

        Raises ServiceError before the first logon, and asyncio.QueueFull while too many orders are
        outstanding or unconfirmed.
        """
        if is_cancel_only and self._is_publisher:
            raise ValueError("a publisher's result cannot have is_cancel_only")
        return self._submit_record(payload, messages.CANCEL_ONLY_FLAG if is_cancel_only else 0)

    def submit_result(
        self, payload: bytes, *, topic: str | None = None, recipient: str | None = None
    ) -> asyncio.Future[Outcome]:
        """Like `submit`, for a publisher's result. With a `recipient`, only that firm can read it.

        It is refused as UNKNOWN_RECIPIENT if no firm has that name.
        """
        self._check_publisher()
        return self._submit_record(payload, *encode_label(topic, recipient))

    def submit_snapshot_part(
        self, payload: bytes, topic: str, *, is_first: bool, is_last: bool
    ) -> asyncio.Future[Outcome]:
        """Like `submit_result`, for a part of the current state of `topic`."""
        self._check_publisher()
        flags, names = encode_label(topic, None)
        return self._submit_record(payload, flags | encode_snapshot_flags(is_first, is_last), names)

    def _check_publisher(self) -> None:
        if not self._is_publisher:
            raise ValueError("only a gateway with is_publisher=True submits results")

    def _submit_record(
        self, payload: bytes, flags: int, prefix: bytes = b""
    ) -> asyncio.Future[Outcome]:
        if self._error is not None:
            raise self._error
        if not self._first_sequence:
            raise ServiceError("the gateway has not logged on yet; await its entry first")
        if len(payload) > messages.MAX_PAYLOAD_LENGTH:
            raise ValueError(
                f"payload has {len(payload)} bytes, above {messages.MAX_PAYLOAD_LENGTH}"
            )
        if len(self._outstanding) >= _MAX_OUTSTANDING_COUNT:
            raise asyncio.QueueFull(f"{_MAX_OUTSTANDING_COUNT} orders have no outcome yet")
        if self._has_reached_sequence_limit():
            raise asyncio.QueueFull(
                f"firm {self._credentials.firm} has too many unconfirmed outcomes; this gateway has"
                f" confirmed {self._confirmation.confirmed_sequence} of {self._next_sequence - 1}"
            )
        future: asyncio.Future[Outcome] = asyncio.get_running_loop().create_future()
        stamp_ns, _ = self._clock.read_times_ns()
        order = Order(stamp_ns, prefix + payload, self._clock.step_count, flags)
        self._outstanding[self._next_sequence] = (order, future)
        self._next_sequence += 1
        self._has_unsent_orders.set()
        # A caller that submits in a loop does not yield to the sending task.
        if time.monotonic_ns() - self._frame_time_ns > _MIN_FRAME_INTERVAL_NS:
            self.flush()
        return future

    def confirm_outcomes(self, gateway_sequence: int) -> None:
        """Lets the service free the outcomes up to and including `gateway_sequence`.

        The first call ends the automatic confirmation, which is as late as the service allows. To
        end it from the start, pass 0 before the gateway is entered.
        """
        if not 0 <= gateway_sequence < self._receiver.next_sequence:
            raise ValueError(
                f"gateway_sequence must be in [0, {self._receiver.next_sequence}), which have"
                f" outcomes, but is {gateway_sequence}"
            )
        self._confirmation.confirm_outcomes(gateway_sequence)

    def flush(self) -> None:
        """Sends the queued orders now. Call it before code that blocks the event loop."""
        if self._sender and self._link and self._has_unsent_orders.is_set():
            self._link.refresh_echo()
            self._send_frame(self._link)

    async def _wait_until_ready(self) -> None:
        """`logon_timeout_s` applies to the logon, and then to each message with outcomes."""
        while self._error is None and not self._is_ready():
            self._has_progress.clear()
            try:
                async with asyncio.timeout(self._logon_timeout_s):
                    await self._has_progress.wait()
            except TimeoutError:
                awaited = "outcome of an earlier client" if self._first_sequence else "logon"
                raise TimeoutError(
                    f"no {awaited} within {self._logon_timeout_s} s: {self._connector.last_failure}"
                ) from None
        if self._error is not None:
            raise self._error

    def _is_ready(self) -> bool:
        """Returns whether earlier clients' outcomes are delivered, and no longer limit `submit`."""
        if self._link is None or self._receiver.next_sequence < self._first_sequence:
            return False
        return not (
            self._first_sequence >= self._link.sequence_limit
            and self._confirmation.will_confirm(self._first_sequence - 1)
        )

    def _has_reached_sequence_limit(self) -> bool:
        return self._link is not None and self._next_sequence >= self._link.sequence_limit

    def _create_receiver(self, first_sequence: int) -> OutcomeReceiver:
        return OutcomeReceiver(
            first_sequence, self._confirmation, self._deliver_outcome, self._report_expiry
        )

    async def _run_connector(self) -> None:
        try:
            await self._connector.run_links()
        except Exception as error:
            self._fail_outstanding(error)
        finally:
            self._stop_renewals()

    def _stop_renewals(self) -> None:
        if self._renewer:
            self._renewer.cancel()
            self._renewer = None

    def _encode_renewal(self) -> bytes:
        number = next(self._renewal_numbers)
        token = self._credentials.token
        return messages.encode_lease_renewal(token, self._gateway_id, self._instance_id, number)

    def _start_logon(self) -> bytes:
        self._logon_outcome_sequence = self._receiver.next_sequence
        return messages.encode_logon(
            self._credentials.firm,
            self._credentials.token,
            self._gateway_id,
            self._instance_id,
            next(self._logon_attempts),
            epoch=self._epoch,
            receipt=self.receipt,
            is_conditional=self._is_standby,
            is_publisher=self._is_publisher,
        )

    def _encode_standby(self, is_preferred: bool) -> bytes:
        return messages.encode_standby(
            self._credentials.firm,
            self._credentials.token,
            self._gateway_id,
            is_publisher=self._is_publisher,
            is_preferred=is_preferred,
            is_conditional=self._is_standby and not self._epoch,
        )

    def _finish_session(self, next_logon_accepted: Message) -> None:
        """Sends a last frame, if the next session can continue where this one ends."""
        (can_skip,) = next_logon_accepted.unpack_fields("45x?")
        if can_skip and self._sender and self._link:
            self._send_frame(self._link)
            self._link.unreceived_sequence = self._first_unsent_sequence

    def _start_session(self, link: IngressLink, message: Message) -> None:
        if self._error is not None:
            return
        next_sequence, first_unconfirmed_sequence, epoch = message.unpack_fields("qqq")
        self._accept_logon(next_sequence, first_unconfirmed_sequence, epoch)
        self._has_lease, can_skip = message.unpack_fields("44x??")
        self._stop_renewals()
        self._receiver.start_session(link.connection, first_unconfirmed_sequence)
        if can_skip and self._link:
            switch_sequence = min(self._link.unreceived_sequence, self._next_sequence)
            next_sequence = max(next_sequence, switch_sequence)
        self._first_unsent_sequence = next_sequence
        self._link = link
        self._frame_step_count = None
        self._sender = asyncio.create_task(self._send_frames(link))

    def _accept_logon(self, next_sequence: int, first_unconfirmed: int, epoch: int) -> None:
        if not self._first_sequence:
            first_sequence = self._outcomes_from or first_unconfirmed
            if first_sequence > next_sequence:
                raise ServiceError(
                    f"outcomes_from is {first_sequence}, but the next order is {next_sequence}"
                )
            self._first_sequence = self._next_sequence = next_sequence
            self._confirmation = ConfirmationTracker(
                first_sequence - 1, is_automatic=self._confirmation.is_automatic
            )
            self._receiver = self._create_receiver(first_sequence)
            self._logon_outcome_sequence = first_sequence
            self._epoch = epoch
            self._has_progress.set()
        elif epoch != self._epoch:
            raise ServiceError(
                f"the log was restored: its epoch is {epoch}, expected {self._epoch}"
            )
        elif not self._logon_outcome_sequence <= next_sequence <= self._next_sequence:
            raise ServiceError(
                f"the service expects order {next_sequence}, but the orders below"
                f" {self._receiver.next_sequence} have outcomes and the next is"
                f" {self._next_sequence}"
            )
        elif next_sequence < self._receiver.next_sequence:
            # Only a previous session that the leader has reinstated can have delivered those.
            raise ConnectionError(f"outcomes have overtaken the acceptance at {next_sequence}")

    def _end_session(self) -> None:
        if self._sender:
            self._sender.cancel()
            self._sender = None
            if self._has_lease:
                endpoints = (*self._credentials.ingresses, *self._connector.advertised_endpoints)
                renewals = renew_lease(endpoints, self._encode_renewal)
                self._renewer = asyncio.create_task(renewals)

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
            self._confirmation.schedule_confirmation(link.allowance_bytes)
            if self._is_ready():
                self._has_progress.set()
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(link.frame_interval_s):
                    await self._has_unsent_orders.wait()

    def _process_outcomes(self, message: Message) -> None:
        if self._error is None and self._link:
            if self._sender and self._frame_step_count is None:
                # The session's first frame must resend orders that these outcomes can discard.
                self._send_frame(self._link)
            self._receiver.process_message(self._link.connection, message)
            self._confirmation.schedule_confirmation(self._link.allowance_bytes)
            self._has_progress.set()

    def _deliver_outcome(self, outcome: Outcome) -> None:
        if outcome.gateway_sequence >= self._next_sequence:
            raise ServiceError(f"order {outcome.gateway_sequence} has an outcome but was not sent")
        self._run_callback(self._on_outcome, outcome)
        _, future = self._outstanding.pop(outcome.gateway_sequence, (None, None))
        if future is None or future.cancelled():
            self._run_callback(self._on_missed_outcome, outcome)
        else:
            future.set_result(outcome)

    def _report_expiry(self, sequences: range) -> None:
        if self._on_outcomes_expired is None:
            raise OutcomesExpiredError(sequences)
        self._run_callback(self._on_outcomes_expired, sequences)

    def _run_callback(self, callback: Callable[[_T], None] | None, argument: _T) -> None:
        """Converts an exception, which the connector could take for a failure of the connection."""
        try:
            if callback is not None:
                callback(argument)
        except (Exception, asyncio.CancelledError) as cause:
            self._callback_error = ServiceError(f"an outcome callback failed: {cause!r}")
            self._stop_client(self._callback_error)
            raise self._callback_error from cause

    def _stop_client(self, error: Exception) -> None:
        self._end_session()
        self._task.cancel()
        self._fail_outstanding(error)

    def _fail_outstanding(self, error: Exception) -> None:
        self._error = self._error or error
        self._has_progress.set()
        for _, future in self._outstanding.values():
            if not future.cancelled():
                future.set_exception(self._error)
        self._outstanding.clear()
