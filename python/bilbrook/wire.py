"""Framing, message headers and clock probes, which both protocols share."""

import asyncio
import contextlib
import math
import ssl
import struct
import time
from collections.abc import AsyncIterator, Callable
from dataclasses import dataclass
from typing import Any, NamedTuple

from bilbrook.credentials import Endpoint, parse_endpoint
from bilbrook.peeking_reader import PeekingReader
from bilbrook.socket_times import (
    HAS_KERNEL_TIMESTAMPS,
    HAS_RAW_CLOCK,
    SocketTimes,
    TimestampingSocket,
    read_raw_clock_ns,
)

SCHEMA_VERSION = 1
NO_ECHO = -(2**63)
NO_RAW_TIME = -(2**63)
# Above every max_window, so that the service refuses the frame's orders.
UNOBSERVED_BOUND_NS = 3600 * 10**9
PROBE_FORMAT = "qqqqqiq"
CONNECT_TIMEOUT_S = 5.0

# The failures after which a client tries another endpoint.
CONNECTION_ERRORS = (OSError, EOFError)

_LENGTH = struct.Struct("<I")
_HEADER = struct.Struct("<HHHH")
_TEXT_LENGTH = struct.Struct("<H")
_MAX_MESSAGE_LENGTH = 4 << 20
_MIN_STEP_NS = 20_000
_MAX_CLOCK_READ_NS = 2_000
_MAX_CLOCK_READ_COUNT = 3
# The ingress's longest reply interval. An echo widens the clock's bound by 0.1% of its age.
_MAX_ECHO_AGE_NS = 20_000_000
_CHECKS_PER_TIMEOUT = 8
# This much of a message restarts the timeout. Less may be heartbeats behind a corrupt length.
_MIN_PROGRESS_LENGTH = 8 << 10


class ServiceError(Exception):
    """A failure that a retry cannot cure, such as revoked credentials."""


def unpack_checked(field_format: str, data: bytes, offset: int = 0) -> tuple[Any, ...]:
    """Like `struct.unpack_from`, but raises ServiceError if the fields do not fit."""
    try:
        return struct.unpack_from(field_format, data, offset)
    except struct.error as error:
        raise ServiceError(f"the service sent a malformed message: {error}") from error


@dataclass(frozen=True)
class Message:
    """A message without its header: the fixed fields, and the variable data after them."""

    template_id: int
    block: bytes
    data: bytes
    receive_time_ns: int

    def unpack_fields(self, field_format: str) -> tuple[Any, ...]:
        return unpack_checked("<" + field_format, self.block)

    def decode_text(self) -> str:
        (length,) = unpack_checked(_TEXT_LENGTH.format, self.data)
        return self.data[_TEXT_LENGTH.size : _TEXT_LENGTH.size + length].decode(errors="replace")

    def decode_endpoints(self) -> list[Endpoint]:
        try:
            return [parse_endpoint(line) for line in self.decode_text().splitlines()]
        except ValueError as error:
            raise ServiceError(f"the service sent a malformed endpoint: {error}") from error


def encode_text(text: str) -> bytes:
    encoded = text.encode()
    return _TEXT_LENGTH.pack(len(encoded)) + encoded


def encode_message(
    schema_id: int, template_id: int, block: bytes, data: bytes = b"", version: int = SCHEMA_VERSION
) -> bytes:
    """Returns a message with its length prefix."""
    message = _HEADER.pack(len(block), template_id, schema_id, version) + block + data
    return _LENGTH.pack(len(message)) + message


def decode_message(schema_id: int, message: bytes, max_version: int = SCHEMA_VERSION) -> Message:
    """Splits a message that has no length prefix."""
    block_length, template_id, actual_schema_id, version = unpack_checked(_HEADER.format, message)
    if actual_schema_id != schema_id or not 1 <= version <= max_version:
        raise ServiceError(
            f"a message has schema {actual_schema_id} version {version},"
            f" expected schema {schema_id} up to version {max_version}"
        )
    data_offset = _HEADER.size + block_length
    block = message[_HEADER.size : data_offset]
    return Message(template_id, block, message[data_offset:], time.monotonic_ns())


def read_loop_time_ns() -> int:
    """Reads the clock of asyncio's timers."""
    return int(time.monotonic() * 1e9)


class Probe(NamedTuple):
    reading_ns: int
    monotonic_ns: int
    echo_ns: int
    held_ns: int
    reported_bound_ns: int
    step_count: int
    raw_monotonic_ns: int = NO_RAW_TIME


class SystemClock:
    """Reads the real-time clock, and counts the steps that its readings show."""

    def __init__(self) -> None:
        self.step_count = 0
        # The raw clock just before the last result of `read_times_ns`.
        self.raw_time_ns = 0
        # Bounds on real time minus monotonic time, which only a step changes.
        self._min_offset_ns = -(2**63)
        self._max_offset_ns = 2**63

    def read_times_ns(self) -> tuple[int, int]:
        """Returns the real time, and the monotonic time just before it.

        A stall between the two reads would look like clock error, so a slow pair is read again.
        The result is the fastest pair since the last step.
        """
        min_duration_ns = math.inf
        for _ in range(_MAX_CLOCK_READ_COUNT):
            step_count = self.step_count
            start_ns = time.monotonic_ns()
            raw_time_ns = read_raw_clock_ns()
            monotonic_ns = time.monotonic_ns()
            reading_ns = time.time_ns()
            end_ns = time.monotonic_ns()
            self._detect_step(reading_ns - end_ns, reading_ns - monotonic_ns)
            if end_ns - start_ns < min_duration_ns or self.step_count != step_count:
                min_duration_ns = end_ns - start_ns
                self.raw_time_ns = raw_time_ns
                times_ns = reading_ns, monotonic_ns
            if min_duration_ns <= _MAX_CLOCK_READ_NS:
                break
        return times_ns

    def _detect_step(self, min_offset_ns: int, max_offset_ns: int) -> None:
        """Counts a step if the bounds contradict the earlier ones. A stall only widens them."""
        self._min_offset_ns = max(self._min_offset_ns, min_offset_ns)
        self._max_offset_ns = min(self._max_offset_ns, max_offset_ns)
        if self._min_offset_ns - self._max_offset_ns > _MIN_STEP_NS:
            self.step_count += 1
            self._min_offset_ns, self._max_offset_ns = min_offset_ns, max_offset_ns


class Prober:
    """Produces the clock probes of one connection."""

    def __init__(self, reported_bound_ns: int | None, clock: SystemClock | None = None) -> None:
        self._reported_bound_ns = -1 if reported_bound_ns is None else math.ceil(reported_bound_ns)
        self._clock = clock or SystemClock()
        self.socket_times = SocketTimes()
        self._echo_ns = NO_ECHO
        self._echo_receive_time_ns = 0

    def record_timestamp(self, market_time_ns: int, receive_time_ns: int) -> None:
        """`receive_time_ns` is on the monotonic clock, which may run 10% fast."""
        self._echo_ns = market_time_ns
        arrival_time_ns = self.socket_times.arrival_time_ns
        if arrival_time_ns is None:
            min_age_ns = (time.monotonic_ns() - receive_time_ns) * 10 // 11
            arrival_time_ns = read_raw_clock_ns() - min_age_ns
        self._echo_receive_time_ns = arrival_time_ns

    def is_echo_stale(self) -> bool:
        age_ns = read_raw_clock_ns() - self._echo_receive_time_ns
        return self._echo_ns != NO_ECHO and age_ns > _MAX_ECHO_AGE_NS

    def sample_probe(self) -> Probe:
        """Returns the fields of PROBE_FORMAT."""
        reading_ns, monotonic_ns = self._clock.read_times_ns()
        raw_time_ns = self._clock.raw_time_ns
        self.socket_times.unsent_reading_ns = reading_ns
        # The send delay lengthens the uplink, so this lengthens the downlink by as much.
        held_ns = raw_time_ns - self._echo_receive_time_ns - self.socket_times.min_send_delay_ns
        held_ns = 0 if self._echo_ns == NO_ECHO else max(0, held_ns)
        bound_ns, step_count = self._reported_bound_ns, self._clock.step_count
        raw_ns = raw_time_ns if HAS_RAW_CLOCK else NO_RAW_TIME
        return Probe(reading_ns, monotonic_ns, self._echo_ns, held_ns, bound_ns, step_count, raw_ns)


@contextlib.asynccontextmanager
async def _limit_silence(
    timeout_s: float | None, on_silence: Callable[[], None] | None = None
) -> AsyncIterator[Callable[[], None]]:
    """Like `asyncio.timeout`, and yields a function that restarts the timeout.

    A pause of the event loop, in which no socket is read, counts as one check interval at most.
    With `on_silence`, each timeout calls that instead of raising.
    """
    loop = asyncio.get_running_loop()
    check_count = 0
    timer = None

    def restart_timeout() -> None:
        nonlocal check_count
        check_count = 0

    def check_timeout(interval_s: float) -> None:
        nonlocal check_count, timer
        if check_count == _CHECKS_PER_TIMEOUT:
            if not on_silence:
                timeout.reschedule(loop.time())
                return
            check_count = 0
            on_silence()
        check_count += 1
        timer = loop.call_later(interval_s, check_timeout, interval_s)

    async with asyncio.timeout(None) as timeout:
        if timeout_s is not None:
            check_timeout(timeout_s / _CHECKS_PER_TIMEOUT)
        try:
            yield restart_timeout
        finally:
            if timer:
                timer.cancel()


class Connection:
    """A stream of the messages of one schema. Asyncio sets TCP_NODELAY."""

    def __init__(
        self, schema_id: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        self._schema_id = schema_id
        self._reader = reader
        self._writer = writer

    @staticmethod
    async def open(
        schema_id: int,
        host: str,
        port: int,
        tls: tuple[ssl.SSLContext, str] | None,
        tcp_timeout_s: float | None = None,
        socket_times: SocketTimes | None = None,
    ) -> "Connection":
        """Connects; `tls` is the context and the expected node name, or None for plain TCP."""
        context, node = tls or (None, None)
        async with _limit_silence(CONNECT_TIMEOUT_S):
            async with _limit_silence(tcp_timeout_s):
                reader, writer = await asyncio.open_connection(host, port)
            # Other event loops bypass the socket's methods, and would read no send timestamp.
            is_selector_loop = isinstance(asyncio.get_running_loop(), asyncio.SelectorEventLoop)
            if socket_times and is_selector_loop:
                duplicate = writer.get_extra_info("socket").dup()
                writer.transport.abort()
                if HAS_KERNEL_TIMESTAMPS:
                    duplicate = TimestampingSocket(duplicate, socket_times)
                reader = PeekingReader(duplicate)
                writer = await reader.open_writer()
            elif not is_selector_loop:
                # Below its high-water mark, uvloop defers a write to the end of the iteration.
                writer.transport.set_write_buffer_limits(0)
            if context:
                await writer.start_tls(context)
        if tls:
            names = writer.get_extra_info("peercert").get("subjectAltName", ())
            if ("DNS", node) not in names:
                writer.transport.abort()
                raise ssl.SSLCertVerificationError(f"the certificate is for {names}, not {node}")
        return Connection(schema_id, reader, writer)

    def send(self, framed_message: bytes) -> None:
        if not self._writer.is_closing():
            self._writer.write(framed_message)

    async def receive(
        self,
        timeout_s: float | None,
        max_version: int = SCHEMA_VERSION,
        on_silence: Callable[[], None] | None = None,
    ) -> Message:
        """After `timeout_s` without progress, it calls `on_silence`, or raises TimeoutError."""
        async with _limit_silence(timeout_s, on_silence) as restart_timeout:
            (length,) = _LENGTH.unpack(await self._reader.readexactly(_LENGTH.size))
            if not _HEADER.size <= length <= _MAX_MESSAGE_LENGTH:
                raise ConnectionError(f"message length {length} is out of range")
            parts = []
            for offset in range(0, length, _MIN_PROGRESS_LENGTH):
                part_length = min(_MIN_PROGRESS_LENGTH, length - offset)
                parts.append(await self._reader.readexactly(part_length))
                restart_timeout()
            return decode_message(self._schema_id, b"".join(parts), max_version)

    def peek_message(self, template_id: int, max_version: int) -> Message | None:
        """Reads the socket now, and returns the newest message with `template_id` that it held.

        `receive` still returns every message, and reports any error.
        """
        if isinstance(self._reader, PeekingReader):
            for encoded in reversed(self._reader.peek_messages()):
                with contextlib.suppress(ServiceError):
                    message = decode_message(self._schema_id, encoded, max_version)
                    if message.template_id == template_id:
                        return message
        return None

    def close(self) -> None:
        self._writer.transport.abort()
