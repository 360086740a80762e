"""The client that reads the feed."""

import asyncio
import contextlib
import itertools
import time
from collections.abc import AsyncGenerator
from dataclasses import dataclass

from bilbrook.batch import Batch, decode_batch
from bilbrook.credentials import Credentials
from bilbrook.relay_session import BeyondEndError, Key, RelaySession
from bilbrook.wire import CONNECTION_ERRORS, ServiceError

_RETRY_DELAY_S = 0.1
_CIPHERTEXT_TIMEOUT_S = 0.25
_MAX_REPLAY_LENGTH = 1 << 20


@dataclass(frozen=True)
class Delivery:
    """A batch, and whether it may have reached this client later than the others."""

    batch: Batch
    is_late: bool


async def read_feed(
    credentials: Credentials, from_sequence: int | None = None, *, timeout_s: float = 30
) -> AsyncGenerator[Delivery, None]:
    """Yields every batch in order, from the one that holds `from_sequence` or from the live end.

    It moves to another relay by itself. It raises TimeoutError after `timeout_s` without any relay,
    and ServiceError for bad credentials, a position beyond either end of the log, or a batch that
    does not continue its predecessor, as after a restore of the log.
    """
    if from_sequence is not None and from_sequence < 1:
        raise ValueError(f"from_sequence is {from_sequence}, but sequence numbers start at 1")
    next_batch_number = 0
    next_sequence = None
    deadline = time.monotonic() + timeout_s
    for endpoint in itertools.cycle(credentials.relays):
        try:
            with contextlib.ExitStack() as cleanup:
                session = RelaySession(cleanup)
                await session.connect(credentials, endpoint)
                next_batch_number = next_batch_number or await _find_start(session, from_sequence)
                while True:
                    session.next_batch_number = next_batch_number
                    for delivery in await _receive_batches(session, next_batch_number):
                        next_sequence = _check_continuity(delivery.batch, next_sequence)
                        next_batch_number += 1
                        yield delivery
                    deadline = time.monotonic() + timeout_s
        except (*CONNECTION_ERRORS, BeyondEndError) as error:
            if isinstance(error, BeyondEndError) and next_batch_number == 0:
                raise
            if time.monotonic() > deadline:
                raise TimeoutError(
                    f"no relay for {timeout_s} s; last failure: {error!r}"
                ) from error
            await asyncio.sleep(_RETRY_DELAY_S)
    raise ServiceError(f"firm {credentials.firm} has no relay endpoint")


def _check_continuity(batch: Batch, expected_sequence: int | None) -> int:
    """Returns the sequence number at which the next batch must start."""
    first_sequence = batch.records[0].sequence
    if expected_sequence not in (None, first_sequence):
        raise ServiceError(
            f"batch {batch.batch_number} starts at sequence number {first_sequence},"
            f" but {expected_sequence} was expected"
        )
    return first_sequence + len(batch.records)


async def _find_start(session: RelaySession, from_sequence: int | None) -> int:
    if from_sequence is not None:
        return (await session.replay_batches(0, from_sequence, 0))[1]
    while session.released_batch_number < 0:
        await session.wait_for_update()
    return min(session.keys, default=session.released_batch_number + 1)


async def _receive_batches(session: RelaySession, batch_number: int) -> list[Delivery]:
    """Returns consecutive batches from `batch_number`; none if only a heartbeat has arrived."""
    key = session.keys.pop(batch_number, None)
    if key is None and session.released_batch_number < batch_number:
        await session.wait_for_update()
        return []
    plaintext = None if key is None else await _decrypt_live_batch(session, key)
    if key is not None and plaintext is not None:
        deliveries = [Delivery(decode_batch(plaintext), session.is_late(key))]
    else:
        batches, _ = await session.replay_batches(batch_number, 0, _MAX_REPLAY_LENGTH)
        deliveries = [Delivery(decode_batch(encoded), is_late=True) for encoded in batches]
    for expected_number, delivery in enumerate(deliveries, batch_number):
        if delivery.batch.batch_number != expected_number:
            raise ConnectionError(
                f"received batch {delivery.batch.batch_number}, expected {expected_number}"
            )
    return deliveries


async def _decrypt_live_batch(session: RelaySession, key: Key) -> bytes | None:
    """Returns None if the ciphertext was skipped, is overdue or is not authentic."""
    if key.is_held:
        await asyncio.sleep((key.release_time_ns - time.time_ns()) / 1e9)
    deadline = time.monotonic() + _CIPHERTEXT_TIMEOUT_S
    while key.ciphertext_id not in session.ciphertexts:
        was_skipped = next(reversed(session.ciphertexts), 0) > key.ciphertext_id
        if was_skipped:
            return None
        if not await session.wait_for_update(deadline - time.monotonic()):
            # Later keys have no ciphertext either, and would each take another timeout.
            session.keys.clear()
            return None
    return session.ciphertexts.pop(key.ciphertext_id).decrypt_batch(key.key, key.digest)
