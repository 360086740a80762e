"""The client that reads the feed."""

import contextlib
import time
from collections.abc import AsyncGenerator
from dataclasses import dataclass
from typing import NamedTuple

from bilbrook.batch import Batch, Record, compute_hash, decode_batch
from bilbrook.credentials import Credentials
from bilbrook.relay_connector import RelayConnector
from bilbrook.relay_session import BeyondEndError, HistoryChangedError, Key, RelaySession
from bilbrook.wire import CONNECTION_ERRORS, ServiceError

_SESSION_WAIT_S = 0.1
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

    def get_subscription() -> tuple[int, int] | None:
        return position and (position.next_batch_number, position.hash)

    with contextlib.closing(RelayConnector(credentials, get_subscription, timeout_s)) as connector:
        while True:
            deadline = deadline or time.monotonic() + timeout_s
            if time.monotonic() > deadline:
                cause = connector.last_failure
                raise TimeoutError(
                    f"no relay for {timeout_s} s; last failure: {cause!r}"
                ) from cause
            wait_end_time = time.monotonic() + _MAX_MESSAGE_WAIT_S
            session = await connector.wait_for_session(_SESSION_WAIT_S)
            deadline += max(0, time.monotonic() - wait_end_time)
            if session is None:
                continue
            try:
                if position is None and session.epoch not in start_batch_numbers_by_epoch:
                    # The live end is located once, since a later one would skip records.
                    batch_number, start_sequence = await session.locate_sequence(
                        start_sequence, deadline
                    )
                    start_batch_numbers_by_epoch[session.epoch] = batch_number
                subscription = get_subscription() or (
                    start_batch_numbers_by_epoch[session.epoch],
                    0,
                )
                if not session.is_subscribed:
                    session.send_subscription(*subscription)
                while True:
                    wait_end_time = time.monotonic() + _MAX_MESSAGE_WAIT_S
                    try:
                        batch = await session.receive_batch()
                    finally:
                        if deadline is not None:
                            deadline += max(0, time.monotonic() - wait_end_time)
                    # A session repeats the batches that its predecessor delivered meanwhile.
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
                connector.report_failure(session, error)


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
