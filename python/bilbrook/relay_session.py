"""The three connections of a participant to one relay."""

import asyncio
import contextlib
import struct
import time
from collections import deque
from collections.abc import Coroutine
from dataclasses import dataclass
from typing import TypeVar

from bilbrook.batch import Ciphertext
from bilbrook.credentials import Credentials, Endpoint
from bilbrook.wire import (
    PROBE_FORMAT,
    Connection,
    Message,
    Prober,
    ServiceError,
    encode_message,
    encode_text,
)

SCHEMA_ID = 3
KEY_VERSION = 2  # Also of the Logon; all other messages have version 1.
_LOGON, _REJECT, _ATTACH, _KEY, _PROGRESS, _REPLAY_REQUEST, _REPLAY_BATCH = 1, 3, 4, 6, 8, 9, 10
_RETRYABLE_STATUSES = (1, 5)
_BEYOND_END = 7
_FLAG_LATE, _FLAG_HOLD, _FLAG_DEGRADED = 1, 2, 4
_SILENCE_TIMEOUT_S = 1.0
_REPLY_TIMEOUT_S = 5.0
_PROGRESS_INTERVAL_S = 0.1
_MAX_DEGRADED_NS = 5_000_000_000
_MAX_QUEUED_COUNT = 256
_CLOCK_SAMPLE_COUNT = 8

_Value = TypeVar("_Value")


class BeyondEndError(ServiceError):
    """The requested position has not been released."""


@dataclass(frozen=True)
class Key:
    ciphertext_id: int
    key: bytes
    digest: bytes
    release_time_ns: int
    is_late: bool
    is_held: bool


def encode_logon(firm: str, token: str) -> bytes:
    data = encode_text(firm) + encode_text(token)
    return encode_message(SCHEMA_ID, _LOGON, b"", data, KEY_VERSION)


def decode_key(message: Message) -> tuple[int, Key]:
    """Returns the batch number and the key."""
    fields = message.unpack_fields("24xqq16sq8xB32s")
    ciphertext_id, batch_number, key, release_time_ns, flags, digest = fields
    is_late, is_held = bool(flags & _FLAG_LATE), bool(flags & _FLAG_HOLD)
    return batch_number, Key(ciphertext_id, key, digest, release_time_ns, is_late, is_held)


class RelaySession:
    """Collects the latest keys and ciphertexts in the background; replay fills what is dropped."""

    def __init__(self, cleanup: contextlib.ExitStack) -> None:
        self.keys: dict[int, Key] = {}
        self.ciphertexts: dict[int, Ciphertext] = {}
        self.released_batch_number = -1
        self.next_batch_number = 0
        self._cleanup = cleanup
        self._prober = Prober(None)
        self._clock_offsets_ns: deque[int] = deque(maxlen=_CLOCK_SAMPLE_COUNT)
        self._has_update = asyncio.Event()
        self._tasks: list[asyncio.Task[None]] = []

    async def connect(self, credentials: Credentials, endpoint: Endpoint) -> None:
        tls = (credentials.create_tls_context(), endpoint.node)
        logon = encode_logon(credentials.firm, credentials.token)
        keys = self._own(await Connection.open(SCHEMA_ID, endpoint.host, endpoint.port, tls))
        keys.send(logon)
        reply = _check_reject(await keys.receive(_REPLY_TIMEOUT_S))
        ticket, self._spread_target_ns, data_port, replay_port = reply.unpack_fields("16siHH")
        data = self._own(await Connection.open(SCHEMA_ID, endpoint.host, data_port, None))
        data.send(encode_message(SCHEMA_ID, _ATTACH, ticket))
        self._replay = self._own(await Connection.open(SCHEMA_ID, endpoint.host, replay_port, tls))
        self._replay.send(logon)
        self._start_task(self._receive_keys(keys))
        self._start_task(self._receive_ciphertexts(data))
        self._start_task(self._send_progress(keys))

    async def wait_for_update(self, timeout_s: float | None = None) -> bool:
        """Returns False on timeout, and raises the failure of any connection."""
        self._has_update.clear()
        for task in self._tasks:
            if task.done():
                task.result()
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                await self._has_update.wait()
        return self._has_update.is_set()

    async def replay_batches(
        self, from_batch_number: int, from_sequence: int, max_length: int
    ) -> tuple[list[bytes], int]:
        """Returns encoded batches, and the number of the batch after them."""
        request = struct.pack("<qqqi", from_batch_number, from_sequence, 2**63 - 1, max_length)
        self._replay.send(encode_message(SCHEMA_ID, _REPLAY_REQUEST, request))
        batches: list[bytes] = []
        while True:
            message = _check_reject(await self._replay.receive(_REPLY_TIMEOUT_S))
            if message.template_id != _REPLAY_BATCH:
                next_batch_number, status = message.unpack_fields("qB")
                if not batches:
                    _check_status(status, message)
                return batches, next_batch_number
            batches.append(message.data)

    def is_late(self, key: Key) -> bool:
        """Returns whether a delivery at this moment may be outside the spread target."""
        if key.is_late or not self._clock_offsets_ns:
            return True
        latest_market_time_ns = time.monotonic_ns() + min(self._clock_offsets_ns)
        return bool(latest_market_time_ns > key.release_time_ns + self._spread_target_ns)

    def _own(self, connection: Connection) -> Connection:
        self._cleanup.callback(connection.close)
        return connection

    def _start_task(self, coroutine: Coroutine[None, None, None]) -> None:
        def signal_end(task: asyncio.Task[None]) -> None:
            if not task.cancelled() and task.exception():
                self._has_update.set()

        task = asyncio.create_task(coroutine)
        task.add_done_callback(signal_end)
        self._tasks.append(task)
        self._cleanup.callback(task.cancel)

    async def _receive_keys(self, connection: Connection) -> None:
        healthy_time_ns = time.monotonic_ns()
        while True:
            message = _check_reject(await connection.receive(_SILENCE_TIMEOUT_S, KEY_VERSION))
            self._record_times(message)
            if message.template_id == _KEY:
                batch_number, key = decode_key(message)
                _put_bounded(self.keys, batch_number, key)
                released_batch_number = batch_number - 1
                (flags,) = message.unpack_fields("72xB")
            else:
                released_batch_number, flags = message.unpack_fields("24xqB")
            self.released_batch_number = max(self.released_batch_number, released_batch_number)
            if not flags & _FLAG_DEGRADED:
                healthy_time_ns = message.receive_time_ns
            elif message.receive_time_ns - healthy_time_ns > _MAX_DEGRADED_NS:
                raise ConnectionError("the relay is degraded")
            self._has_update.set()

    def _record_times(self, message: Message) -> None:
        send_time_ns, probe_monotonic_ns, probe_receive_time_ns = message.unpack_fields("qqq")
        if send_time_ns:
            self._prober.record_timestamp(send_time_ns, message.receive_time_ns)
        offset_ns = probe_receive_time_ns - probe_monotonic_ns
        if probe_receive_time_ns and offset_ns not in self._clock_offsets_ns:
            self._clock_offsets_ns.append(offset_ns)

    async def _receive_ciphertexts(self, connection: Connection) -> None:
        while True:
            message = await connection.receive(None)
            _put_bounded(self.ciphertexts, message.unpack_fields("q")[0], Ciphertext(message.data))
            self._has_update.set()

    async def _send_progress(self, connection: Connection) -> None:
        while True:
            probe = self._prober.sample_probe()
            block = struct.pack(f"<qq{PROBE_FORMAT}?", self.next_batch_number, 0, *probe, True)
            connection.send(encode_message(SCHEMA_ID, _PROGRESS, block))
            await asyncio.sleep(_PROGRESS_INTERVAL_S)


def _put_bounded(queue: dict[int, _Value], number: int, value: _Value) -> None:
    queue[number] = value
    if len(queue) > _MAX_QUEUED_COUNT:
        del queue[next(iter(queue))]


def _check_reject(message: Message) -> Message:
    if message.template_id == _REJECT:
        _check_status(message.unpack_fields("B")[0], message)
    return message


def _check_status(status: int, message: Message) -> None:
    if status in _RETRYABLE_STATUSES:
        raise ConnectionError(message.decode_text())
    if status:
        raise (BeyondEndError if status == _BEYOND_END else ServiceError)(message.decode_text())
