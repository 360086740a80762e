"""The clients stop when the service's history does not continue their own."""

import asyncio
import struct
from collections.abc import Callable
from contextlib import AbstractContextManager
from dataclasses import replace
from unittest import mock

import pytest
from test_vectors import read_key_vector, read_vector

from bilbrook import (
    Delivery,
    FeedPosition,
    Gateway,
    HistoryChangedError,
    ServiceError,
    participant,
    read_feed,
)
from bilbrook.relay_session import SCHEMA_ID, VERSION, BeyondEndError, Key, RelaySession
from bilbrook.wire import Message, decode_message

POSITION = FeedPosition(next_batch_number=5, next_sequence=100, epoch=6, hash=11)
LOCATE, LOCATE_REPLY = 9, 10


def patch_sessions(create_session: Callable[[], object]) -> AbstractContextManager:
    connector = mock.Mock(wait_for_session=mock.AsyncMock(side_effect=lambda _: create_session()))
    return mock.patch.object(participant, "RelayConnector", return_value=connector)


def read_delivery(
    from_sequence: int | None,
    position: FeedPosition | None,
    error: Exception | None = None,
    key: Key | None = None,
    epoch: int = 6,
) -> Delivery:
    session = mock.Mock(epoch=epoch, is_results_only=False, model_batch=None)
    session.locate_sequence = mock.AsyncMock(return_value=(5, from_sequence))
    session.receive_batch = mock.AsyncMock(
        side_effect=[error or (key or read_key_vector(), read_vector("feed", "Batch"))]
    )

    async def read_first() -> Delivery:
        credentials = mock.Mock(relays=[mock.Mock()])
        return await anext(read_feed(credentials, from_sequence, position=position))

    with patch_sessions(lambda: session):
        return asyncio.run(read_first())


def test_feed_resumes_without_duplicates() -> None:
    assert read_delivery(None, POSITION).position == (6, 102, 6, read_key_vector().hash)
    assert [record.sequence for record in read_delivery(101, None).records] == [101]


@pytest.mark.parametrize(
    "change", [{"next_sequence": 99}, {"next_sequence": 101}, {"hash": 12}], ids=str
)
def test_feed_rejects_batch_of_another_history(change: dict[str, int]) -> None:
    with pytest.raises(HistoryChangedError, match="batch 5"):
        read_delivery(None, POSITION._replace(**change))


def test_feed_rejects_batch_whose_hash_differs_from_its_key() -> None:
    with pytest.raises(HistoryChangedError, match="running hash in its key"):
        read_delivery(None, POSITION, key=replace(read_key_vector(), hash=1))


def test_feed_rejects_live_batch_of_another_epoch() -> None:
    with pytest.raises(HistoryChangedError, match="has epoch 6, expected 7"):
        read_delivery(None, POSITION, key=replace(read_key_vector(), flags=0), epoch=7)


def test_feed_rejects_position_ahead_of_restored_log() -> None:
    with pytest.raises(HistoryChangedError, match="epoch changed from 4 to 6"):
        read_delivery(None, POSITION._replace(epoch=4), BeyondEndError("batch 5"))


@pytest.mark.parametrize(
    ("next_sequence", "epoch", "expected_error"),
    [(6, 6, "expects order 6"), (2, 6, "expects order 2"), (5, 7, "epoch is 7, expected 6")],
    ids=["skips_orders", "lost_orders", "changed_epoch"],
)
def test_gateway_rejects_logon_of_another_history(
    next_sequence: int, epoch: int, expected_error: str
) -> None:
    """The gateway has the outcomes below 3, and its next order is 5."""

    async def log_on_repeatedly() -> None:
        gateway = Gateway(mock.Mock(gateway_ids=[0]), 0)
        for valid_sequence in (5, 3, 5):
            gateway._accept_logon(valid_sequence, first_unconfirmed=3, epoch=6)
        with pytest.raises(ServiceError, match=expected_error):
            gateway._accept_logon(next_sequence, min(3, next_sequence), epoch)

    asyncio.run(log_on_repeatedly())


@pytest.mark.parametrize("is_restored_log_shorter", [False, True])
def test_feed_keeps_located_live_end_in_new_epoch(is_restored_log_shorter: bool) -> None:
    """The live end is 100 in epoch 4, and 101 at the reconnection in epoch 6."""
    epochs = [4, 6]
    located_sequences = []

    class ScriptedSession(RelaySession):
        def __init__(self) -> None:
            super().__init__()
            self.epoch = epochs.pop(0)
            self._control = mock.Mock(send=self.process_request)

        def process_request(self, framed_message: bytes) -> None:
            request = decode_message(SCHEMA_ID, framed_message[4:], VERSION)
            if request.template_id != LOCATE:
                return
            located_sequences.extend(request.unpack_fields("q"))
            if is_restored_log_shorter and located_sequences[-1]:
                raise BeyondEndError("sequence number 100")
            sequence = located_sequences[-1] or (100 if epochs else 101)
            reply = Message(LOCATE_REPLY, struct.pack("<qq", 5, sequence), b"", 0)
            self._messages.put_nowait((reply, False))

        async def receive_batch(self) -> tuple[Key, bytes]:
            if epochs:
                raise ConnectionError("the relay has stopped")
            return read_key_vector(), read_vector("feed", "Batch")

    async def read_first() -> Delivery:
        return await anext(read_feed(mock.Mock(relays=[mock.Mock()])))

    with patch_sessions(ScriptedSession):
        if is_restored_log_shorter:
            with pytest.raises(HistoryChangedError, match="epoch changed from 4 to 6"):
                asyncio.run(read_first())
        else:
            assert [record.sequence for record in asyncio.run(read_first()).records] == [100, 101]
    assert located_sequences == [0, 100]
