"""Kernel timestamps, and their effect on a probe."""

import select
import socket
import time

import pytest

from bilbrook import socket_times, wire
from bilbrook.socket_times import SocketTimes, TimestampingSocket, read_raw_clock_ns


@pytest.mark.parametrize(
    ("step_ns", "timestamp_ns", "expected_ns"),
    [(0, 5400, 400), (100, 5400, 400), (100, 5500, 500), (-100, 5400, 500), (-900, 5400, None)],
)
def test_step_never_makes_arrival_earlier(
    monkeypatch: pytest.MonkeyPatch, step_ns: int, timestamp_ns: int, expected_ns: int | None
) -> None:
    """The data arrives at the raw time 400, between reads at 0 and 1000."""
    monkeypatch.setattr(socket_times, "read_raw_clock_ns", iter([0, 1000]).__next__)
    monkeypatch.setattr(time, "time_ns", iter([5000, 6000 + step_ns]).__next__)
    times = SocketTimes()

    times.record_read(None)
    times.record_read(timestamp_ns)

    assert times.arrival_time_ns == expected_ns


def test_held_time_starts_at_arrival_and_omits_send_delay(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(wire, "read_raw_clock_ns", lambda: 1000)
    prober = wire.Prober(None)
    prober.socket_times.arrival_time_ns = 400
    prober.record_timestamp(1, time.monotonic_ns())
    for reading_ns, delay_ns in [(10**9, 10), (2 * 10**9, 30), (3 * 10**9, 500)]:
        prober.socket_times.unsent_reading_ns = reading_ns
        prober.socket_times.record_send(reading_ns + delay_ns)

    assert prober.sample_probe().held_ns == 570


@pytest.mark.skipif(not socket_times.HAS_KERNEL_TIMESTAMPS, reason="needs 64-bit Linux")
def test_reads_kernel_timestamps() -> None:
    """The kernel enables timestamps asynchronously, so the exchange is repeated."""
    times = SocketTimes()
    deadline = time.monotonic() + 60
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        TimestampingSocket(socket.create_connection(listener.getsockname()), times) as client,
        listener.accept()[0] as server,
    ):
        while times.arrival_time_ns is None or times.min_send_delay_ns == 0:
            assert time.monotonic() < deadline
            times.unsent_reading_ns = time.time_ns()
            client.send(b"probe")
            message = server.recv(5)
            reply_time_ns = read_raw_clock_ns()
            server.send(message)
            select.select([client], [], [])
            assert client.recv_into(bytearray(5)) == 5

    assert reply_time_ns <= times.arrival_time_ns <= read_raw_clock_ns()
