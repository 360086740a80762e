"""Measures the time that a probe and its echo spend inside this process.

The service takes any difference between the two for clock error. See journal/clock-evidence.md.
"""

import contextlib
import platform
import socket
import struct
import sys
import time
from collections import deque
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from _typeshed import ReadableBuffer, WriteableBuffer

HAS_RAW_CLOCK = hasattr(time, "CLOCK_MONOTONIC_RAW") or sys.platform == "win32"
HAS_KERNEL_TIMESTAMPS = sys.platform == "linux" and platform.machine() in ("x86_64", "aarch64")

_SO_TIMESTAMPNS = 35
_SO_TIMESTAMPING = 37
_SOF_TIMESTAMPING_TX_SCHED = 1 << 8
_SOF_TIMESTAMPING_OPT_TSONLY = 1 << 11
_TIMESPEC = struct.Struct("ll")
# Two of these approximate the 50 ms of which the service keeps the fastest probe.
_SEND_DELAY_PERIOD_NS = 20_000_000


def read_raw_clock_ns() -> int:
    """Reads a clock that no time daemon slews if HAS_RAW_CLOCK, and else the monotonic clock."""
    if hasattr(time, "CLOCK_MONOTONIC_RAW"):
        return time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)
    return time.perf_counter_ns() if HAS_RAW_CLOCK else time.monotonic_ns()


def measure_wall_offset_ns() -> tuple[int, int]:
    """Bounds the wall clock minus the monotonic clock, which only a step or a suspension changes.

    That holds only on Linux, so the result is constant elsewhere.
    """
    if sys.platform != "linux":
        return 0, 0
    start_ns, wall_time_ns = time.monotonic_ns(), time.time_ns()
    return wall_time_ns - time.monotonic_ns(), wall_time_ns - start_ns


class SocketTimes:
    """The times of one connection's reads and writes."""

    def __init__(self) -> None:
        # The raw time at which the data of the last read arrived in the kernel, if that is known.
        self.arrival_time_ns: int | None = None
        self._read_time_ns: int | None = None
        self._clock_offset_ns = 0
        # The real time of the last probe, until it is written.
        self.unsent_reading_ns: int | None = None
        self._period_start_ns = 0
        self._min_send_delays_ns = deque([0], maxlen=2)

    @property
    def min_send_delay_ns(self) -> int:
        """The shortest recent time from a probe's clock reading to its departure from this host."""
        return min(self._min_send_delays_ns)

    def record_read(self, timestamp_ns: int | None) -> None:
        """`timestamp_ns` is on the real-time clock, which may have been stepped or slewed since."""
        real_time_ns = time.time_ns()
        now_ns = read_raw_clock_ns()
        offset_ns = now_ns - real_time_ns
        self.arrival_time_ns = None
        if timestamp_ns is not None and self._read_time_ns is not None:
            latest_time_ns = timestamp_ns + max(offset_ns, self._clock_offset_ns)
            if self._read_time_ns <= latest_time_ns <= now_ns:
                self.arrival_time_ns = latest_time_ns
        self._read_time_ns, self._clock_offset_ns = now_ns, offset_ns

    def record_send(self, timestamp_ns: int) -> None:
        """Records the real time at which a write reached the network device's queue."""
        if self.unsent_reading_ns is None or timestamp_ns < self.unsent_reading_ns:
            return
        delay_ns = timestamp_ns - self.unsent_reading_ns
        self.unsent_reading_ns = None
        if abs(timestamp_ns - self._period_start_ns) >= _SEND_DELAY_PERIOD_NS:
            self._period_start_ns = timestamp_ns
            self._min_send_delays_ns.append(delay_ns)
        self._min_send_delays_ns[-1] = min(self._min_send_delays_ns[-1], delay_ns)


class TimestampingSocket(socket.socket):
    """Reports the reads and writes of asyncio's TLS transport, which exposes no timestamps."""

    def __init__(self, connected: socket.socket, times: SocketTimes) -> None:
        super().__init__(fileno=connected.detach())
        self._times = times
        with contextlib.suppress(OSError):
            self.setsockopt(socket.SOL_SOCKET, _SO_TIMESTAMPNS, 1)
            flags = _SOF_TIMESTAMPING_TX_SCHED | _SOF_TIMESTAMPING_OPT_TSONLY
            self.setsockopt(socket.SOL_SOCKET, _SO_TIMESTAMPING, flags)

    def recv_into(self, buffer: "WriteableBuffer", nbytes: int = 0, flags: int = 0) -> int:
        try:
            length, timestamp_ns = self._receive_message(
                [memoryview(buffer)[: nbytes or None]], flags
            )
        except BlockingIOError:
            # The timestamp of a delayed write keeps the socket ready until it is read.
            while self._read_send_timestamp():
                pass
            raise
        self._times.record_read(timestamp_ns)
        return length

    def send(self, data: "ReadableBuffer", flags: int = 0) -> int:
        length = super().send(data, flags)
        while self._read_send_timestamp() and self._times.unsent_reading_ns is not None:
            pass
        return length

    def _read_send_timestamp(self) -> bool:
        try:
            _, timestamp_ns = self._receive_message([], socket.MSG_ERRQUEUE)
        except OSError:
            return False
        if timestamp_ns is not None:
            self._times.record_send(timestamp_ns)
        return timestamp_ns is not None

    def _receive_message(self, buffers: list[memoryview], flags: int) -> tuple[int, int | None]:
        length, controls, _, _ = self.recvmsg_into(
            buffers, socket.CMSG_SPACE(_TIMESPEC.size), flags
        )
        if not controls:
            return length, None
        seconds, nanoseconds = _TIMESPEC.unpack(controls[0][2])
        return length, seconds * 10**9 + nanoseconds
