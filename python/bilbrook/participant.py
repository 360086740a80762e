"""The client that reads the feed."""

import asyncio
import contextlib
import random
import time
from collections.abc import AsyncGenerator, Callable
from dataclasses import dataclass
from typing import NamedTuple

from bilbrook.batch import Batch, Record, compute_hash, decode_batch
from bilbrook.credentials import Credentials
from bilbrook.endpoint_rotation import EndpointRotation
from bilbrook.relay_session import BeyondEndError, HistoryChangedError, Key, RelaySession
from bilbrook.wire import CONNECT_TIMEOUT_S, CONNECTION_ERRORS, ServiceError

_RETRY_DELAY_S = 0.1
# Limits the logons while no other relay is better than the degraded one in use.
_MOVE_RETRY_DELAY_S = 0.5
# Away from its preferred relay, a client tries to return after each delay in this range.
_RETURN_DELAY_RANGE_S = (10.0, 20.0)
# A session ends after this much silence, so a longer wait for a message is this client's own pause.
_MAX_MESSAGE_WAIT_S = 1.0


class FeedPosition(NamedTuple):
    """A point between two batches of one history. Save it to resume with `read_feed`."""

    next_batch_number: int
    next_sequence: int
    epoch: int
    hash: int


@dataclass(frozen=True)
class Delivery:
    """A batch, whether it may have come later than at other firms, and the position after it.

    `records` omits those of the first batch that precede `from_sequence`.
    """

    batch: Batch
    is_late: bool
    position: FeedPosition
    records: tuple[Record, ...]


class _RelayConnector:
    """Opens sessions at the endpoints in turn, and in the background for a move or a return."""

    def __init__(
        self,
        credentials: Credentials,
        find_subscription: Callable[[int], tuple[int, int] | None],
        timeout_s: float,
    ) -> None:
        """`find_subscription` maps an epoch to the next batch number and its previous hash."""
        self._credentials = credentials
        self._find_subscription = find_subscription
        self._backup_delay_s = timeout_s / 2
        self._endpoints = list(credentials.relays)
        self._rotation = EndpointRotation(self._endpoints)
        self._endpoint_index: int | None = None
        self._candidate: RelaySession | None = None
        self._candidate_index = 0
        self._candidate_cleanup = contextlib.ExitStack()
        self._move_task: asyncio.Task[None] | None = None

    def has_candidate(self) -> bool:
        """Returns whether a session at another endpoint is ready to take over."""
        return self._candidate is not None

    async def open_session(self, cleanup: contextlib.ExitStack) -> RelaySession:
        """Returns a session, which `cleanup` closes. A candidate may already be subscribed."""
        if session := self._candidate:
            self._candidate, self._endpoint_index = None, self._candidate_index
            cleanup.push(self._candidate_cleanup)
        else:
            last_index = self._endpoint_index
            self._endpoint_index = (
                0 if last_index is None else self._rotation.select_next_index(last_index)
            )
            session = RelaySession(cleanup)
            async with asyncio.timeout(None) as attempt_timeout:
                backup_task = asyncio.create_task(self._connect_backup(attempt_timeout))
                try:
                    await session.connect(self._credentials, self._endpoints[self._endpoint_index])
                finally:
                    backup_task.cancel()
        cleanup.callback(self._cancel_move)
        self._rotation.clear_failures()
        known = {(endpoint.node, endpoint.host) for endpoint in self._endpoints}
        self._endpoints += [it for it in session.endpoints if (it.node, it.host) not in known]
        if self._endpoint_index != 0:
            cleanup.callback(asyncio.create_task(self._connect_candidate()).cancel)
        return session

    def close(self) -> None:
        self._candidate_cleanup.close()

    def start_move(self, active: RelaySession) -> None:
        """Looks for another relay while `active` continues, since all others may be down."""
        if self._move_task is None or self._move_task.done():
            self._move_task = asyncio.create_task(self._connect_other_relay(active))

    def _cancel_move(self) -> None:
        if self._move_task:
            self._move_task.cancel()

    def _offer_candidate(
        self, session: RelaySession, index: int, cleanup: contextlib.ExitStack
    ) -> None:
        if self._candidate is None:
            self._candidate, self._candidate_index = session, index
            self._candidate_cleanup = cleanup.pop_all()

    async def _connect_backup(self, attempt_timeout: asyncio.Timeout) -> None:
        """Tries another node beside an attempt that could use over half of `timeout_s`.

        If that node accepts the logon first, it is the candidate and `attempt_timeout` expires.
        """
        attempt_index = self._endpoint_index or 0
        index = EndpointRotation(self._endpoints).select_next_index(attempt_index)
        if self._backup_delay_s >= CONNECT_TIMEOUT_S or index == attempt_index:
            return
        await asyncio.sleep(self._backup_delay_s)
        with (
            contextlib.suppress(*CONNECTION_ERRORS, ServiceError),
            contextlib.ExitStack() as cleanup,
        ):
            session = RelaySession(cleanup)
            await session.connect(self._credentials, self._endpoints[index])
            self._offer_candidate(session, index, cleanup)
            attempt_timeout.reschedule(asyncio.get_running_loop().time())

    async def _connect_other_relay(self, active: RelaySession) -> None:
        index = self._endpoint_index or 0
        active_node = self._endpoints[index].node
        rotation = EndpointRotation(self._endpoints)
        # A silent backup must not use all of `timeout_s` if there is another one.
        has_second_backup = len({endpoint.node for endpoint in self._endpoints}) > 2
        attempt_timeout_s = self._backup_delay_s if has_second_backup else None
        while self._candidate is None and active.should_move():
            index = rotation.select_next_index(index)
            delay_s = _RETRY_DELAY_S
            if self._endpoints[index].node != active_node:
                with (
                    contextlib.suppress(*CONNECTION_ERRORS, ServiceError),
                    contextlib.ExitStack() as cleanup,
                ):
                    session = RelaySession(cleanup)
                    async with asyncio.timeout(attempt_timeout_s):
                        await session.connect(self._credentials, self._endpoints[index])
                    if await session.check_takeover(active, self._find_subscription):
                        self._offer_candidate(session, index, cleanup)
                    delay_s = _MOVE_RETRY_DELAY_S
            await asyncio.sleep(delay_s)

    async def _connect_candidate(self) -> None:
        while self._candidate is None:
            await asyncio.sleep(random.uniform(*_RETURN_DELAY_RANGE_S))
            with (
                contextlib.suppress(*CONNECTION_ERRORS, ServiceError),
                contextlib.ExitStack() as cleanup,
            ):
                session = RelaySession(cleanup)
                await session.connect(self._credentials, self._endpoints[0])
                is_healthy = await session.check_health()
                subscription = self._find_subscription(session.epoch)
                if not is_healthy or subscription is None:
                    continue
                session.send_subscription(*subscription)
                if await session.check_liveness():
                    self._offer_candidate(session, 0, cleanup)


async def read_feed(
    credentials: Credentials,
    from_sequence: int | None = None,
    *,
    position: FeedPosition | None = None,
    timeout_s: float = 30,
) -> AsyncGenerator[Delivery, None]:
    """Yields every batch in order: after `position`, from `from_sequence`, or from the live end.

    It changes relays by itself. It raises TimeoutError if none supplies the feed for `timeout_s`,
    ServiceError for bad credentials or a position beyond either end of the log, and its subclass
    HistoryChangedError if the log does not continue what this client has received.
    """
    if from_sequence is not None and from_sequence < 1:
        raise ValueError(f"from_sequence is {from_sequence}, but sequence numbers start at 1")
    if from_sequence is not None and position is not None:
        raise ValueError("pass either from_sequence or position, not both")
    if not credentials.relays:
        raise ServiceError(f"firm {credentials.firm} has no relay endpoint")
    start_sequence = from_sequence or 0
    start_batch_numbers_by_epoch: dict[int, int] = {}
    # None from a batch or a confirmed live end until the next failure or stall.
    deadline: float | None = time.monotonic() + timeout_s

    def find_subscription(epoch: int) -> tuple[int, int] | None:
        if position is not None:
            return position.next_batch_number, position.hash
        batch_number = start_batch_numbers_by_epoch.get(epoch)
        return None if batch_number is None else (batch_number, 0)

    with contextlib.closing(
        _RelayConnector(credentials, find_subscription, timeout_s)
    ) as connector:
        while True:
            try:
                with contextlib.ExitStack() as cleanup:
                    session = await connector.open_session(cleanup)
                    if (subscription := find_subscription(session.epoch)) is None:
                        deadline = deadline or time.monotonic() + timeout_s
                        # The live end is located once, since a later one would skip records.
                        batch_number, start_sequence = await session.locate_sequence(
                            start_sequence, deadline
                        )
                        start_batch_numbers_by_epoch[session.epoch] = batch_number
                        subscription = batch_number, 0
                    if not session.is_subscribed:
                        session.send_subscription(*subscription)
                    while not connector.has_candidate():
                        if session.should_move():
                            connector.start_move(session)
                        wait_end_time = time.monotonic() + _MAX_MESSAGE_WAIT_S
                        try:
                            batch = await session.receive_batch()
                        finally:
                            if deadline is not None:
                                deadline += max(0, time.monotonic() - wait_end_time)
                        # A candidate repeats the batches that its predecessor delivered meanwhile.
                        if batch and batch[0].batch_number >= subscription[0]:
                            delivery = _verify_delivery(session, *batch, position, start_sequence)
                            position = delivery.position
                            yield delivery
                        if batch or session.is_live:
                            deadline = None
                        elif session.is_stalled:
                            deadline = deadline or time.monotonic() + timeout_s
                            if time.monotonic() > deadline:
                                raise ConnectionError("the relay has no leader, or lacks the batch")
            except (*CONNECTION_ERRORS, BeyondEndError) as error:
                # Within one epoch a delivered batch is committed, so another relay will have it.
                if isinstance(error, BeyondEndError):
                    start_epoch = next(iter(start_batch_numbers_by_epoch), session.epoch)
                    epoch = position.epoch if position else start_epoch
                    if epoch != session.epoch:
                        raise HistoryChangedError(
                            f"the epoch changed from {epoch} to {session.epoch}: {error}"
                        ) from error
                    if position is None:
                        raise
                deadline = deadline or time.monotonic() + timeout_s
                if time.monotonic() > deadline:
                    raise TimeoutError(
                        f"no relay for {timeout_s} s; last failure: {error!r}"
                    ) from error
                await asyncio.sleep(_RETRY_DELAY_S)


def _verify_delivery(
    session: RelaySession,
    key: Key,
    plaintext: bytes,
    position: FeedPosition | None,
    start_sequence: int,
) -> Delivery:
    batch = decode_batch(plaintext)
    next_sequence = batch.first_sequence + len(batch.records)
    expected_sequence = position.next_sequence if position else start_sequence
    is_continuous = (
        expected_sequence in (0, batch.first_sequence)
        # A batch of results starts after the orders of the full batch.
        or (session.is_results_only and batch.first_sequence > expected_sequence)
        or (position is None and batch.first_sequence < start_sequence < next_sequence)
    )
    name = f"batch {batch.batch_number}"
    if batch.batch_number != key.batch_number or not is_continuous:
        raise HistoryChangedError(
            f"{name} starts at sequence number {batch.first_sequence},"
            f" but {expected_sequence} was expected"
        )
    if position and batch.previous_hash != position.hash:
        raise HistoryChangedError(
            f"{name} follows the running hash {batch.previous_hash:x},"
            f" but this client has {position.hash:x}"
        )
    if not key.is_replayed and batch.epoch != session.epoch:
        raise HistoryChangedError(f"live {name} has epoch {batch.epoch}, expected {session.epoch}")
    if not session.is_results_only and compute_hash(batch, plaintext) != key.hash:
        raise HistoryChangedError(f"{name} does not have the running hash in its key")
    return Delivery(
        batch,
        session.is_late(key),
        FeedPosition(batch.batch_number + 1, next_sequence, session.epoch, key.hash),
        batch.records[max(0, start_sequence - batch.first_sequence) :],
    )
