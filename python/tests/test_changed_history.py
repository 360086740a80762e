"""The clients stop when the service's history does not continue their own."""

import asyncio
from collections.abc import Iterator
from unittest import mock

import pytest

from bilbrook import Gateway, ServiceError, participant, read_feed
from bilbrook.batch import Batch, Record


def create_delivery(batch_number: int, sequence: int) -> participant.Delivery:
    record = Record(sequence, 0, False, 0, 0, b"")
    return participant.Delivery(Batch(batch_number, 1, b"", (record,)), is_late=True)


@pytest.fixture
def relay_replies() -> Iterator[mock.AsyncMock]:
    with (
        mock.patch.object(participant, "RelaySession", return_value=mock.AsyncMock()),
        mock.patch.object(participant, "_find_start", return_value=1),
        mock.patch.object(participant, "_receive_batches") as receive_batches,
    ):
        yield receive_batches


@pytest.mark.parametrize("third_sequence", [2, 4])
def test_feed_rejects_repeated_or_skipped_sequence(
    relay_replies: mock.AsyncMock, third_sequence: int
) -> None:
    relay_replies.side_effect = [
        [create_delivery(1, 1), create_delivery(2, 2)],
        [create_delivery(3, third_sequence)],
    ]

    async def read_batches() -> None:
        feed = read_feed(mock.Mock(relays=[mock.Mock()]), 1)
        assert [(await anext(feed)).batch.batch_number for _ in range(2)] == [1, 2]
        with pytest.raises(ServiceError, match=f"number {third_sequence}, but 3 was expected"):
            await anext(feed)

    asyncio.run(read_batches())


def test_gateway_rejects_logon_that_skips_outcomes() -> None:
    async def log_on_twice() -> None:
        gateway = Gateway(mock.Mock(gateway_ids=[0]), 0)
        gateway._accept_logon(next_sequence=5, first_unconfirmed_sequence=3)
        assert gateway._accept_logon(next_sequence=5, first_unconfirmed_sequence=3) == 5
        with pytest.raises(ServiceError, match="has the outcomes from 4 on"):
            gateway._accept_logon(next_sequence=5, first_unconfirmed_sequence=4)

    asyncio.run(log_on_twice())
