"""The silence timeout of a connection, on an event loop with a virtual clock."""

import asyncio
import selectors
from collections.abc import Coroutine
from unittest import mock

import pytest

from bilbrook.wire import Connection, encode_message


class VirtualTimeSelector(selectors.DefaultSelector):
    """Advances `time_s` instead of blocking."""

    time_s = 0.0

    def select(self, timeout: float | None = None) -> list:
        assert timeout is not None, "the event loop would block without limit"
        self.time_s += timeout
        return super().select(0)

    def run_coroutine(self, coroutine: Coroutine) -> object:
        loop = asyncio.SelectorEventLoop(self)
        loop.time = lambda: self.time_s
        with (
            asyncio.Runner(loop_factory=lambda: loop) as runner,
            mock.patch("time.monotonic", loop.time),
        ):
            return runner.run(coroutine)


def test_pause_of_event_loop_is_not_silence() -> None:
    selector = VirtualTimeSelector()

    async def receive_after_pause() -> bytes:
        reader = asyncio.StreamReader()
        receipt = asyncio.create_task(Connection(1, reader, mock.Mock()).receive(0.15))
        await asyncio.sleep(0.01)
        selector.time_s += 3
        # As for a socket, the read and the expired timers share one iteration.
        asyncio.get_running_loop().call_soon(reader.feed_data, encode_message(1, 1, b"", b"data"))
        return (await receipt).data

    assert selector.run_coroutine(receive_after_pause()) == b"data"


async def receive_at_rate(bytes_per_second: int) -> bytes:
    reader = asyncio.StreamReader()
    message = encode_message(1, 1, b"", bytes(200_000))
    for offset in range(0, len(message), 100):
        asyncio.get_running_loop().call_later(
            offset / bytes_per_second, reader.feed_data, message[offset : offset + 100]
        )
    return (await Connection(1, reader, mock.Mock()).receive(1)).data


def test_receives_message_that_takes_longer_than_timeout() -> None:
    assert VirtualTimeSelector().run_coroutine(receive_at_rate(50_000)) == bytes(200_000)


def test_times_out_at_rate_of_heartbeats() -> None:
    selector = VirtualTimeSelector()

    with pytest.raises(TimeoutError):
        selector.run_coroutine(receive_at_rate(1400))

    assert selector.time_s == pytest.approx(1)
