"""One session of a participant on a control connection: its data connection and its stream."""

import asyncio
import contextlib
import itertools
import struct
import time
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from bilbrook.batch import Ciphertext
from bilbrook.data_validator import SILENCE_TIMEOUT_S, DataValidator
from bilbrook.socket_times import HAS_RAW_CLOCK, measure_wall_offset_ns, read_raw_clock_ns
from bilbrook.wire import (
    CONNECTION_ERRORS,
    PROBE_FORMAT,
    Connection,
    Message,
    Prober,
    ServiceError,
    decode_message,
    encode_message,
    encode_text,
)

SCHEMA_ID = 3
VERSION = 4
_LOGON, _REJECT, _ATTACH, _CIPHERTEXT, _KEY, _HEARTBEAT, _PROGRESS = 1, 3, 4, 5, 6, 7, 8
_LOCATE, _LOCATE_REPLY, _SUBSCRIBE, _SEALED, _SELECT_TOPICS = 9, 10, 11, 12, 14
_UNAVAILABLE, _TOO_MANY_CONNECTIONS, _BEYOND_END, _HISTORY_CHANGED = 1, 5, 7, 8
_OPTION_STANDBY, _OPTION_ORDERING, _OPTION_RECORDER = 2, 4, 8
_FLAG_LATE, _FLAG_HOLD, _FLAG_REPLAYED, _FLAG_MODEL_ONLY, _FLAG_NO_LEADER = 1, 2, 8, 16, 32
_KEY_FORMAT = "24xqQqii16s32sBi"
_HEARTBEAT_FORMAT = "24xBq"
_PROGRESS_INTERVAL_S = 0.1
# The first probes come faster, so that the relay soon knows the path delay.
_INITIAL_PROGRESS_INTERVAL_S = 0.02
_INITIAL_PROGRESS_COUNT = 12
_MAX_QUEUED_COUNT = 64
# A key waits for its ciphertext during at most this many heartbeats, which take one second.
_MAX_STALLED_HEARTBEAT_COUNT = 20
_CLOCK_SAMPLE_COUNT = 8
_DRIFT_DIVISOR = 2000  # 500 ppm
_SLEW_DIVISOR = 8  # Covers a time daemon's slew of up to 10%.
# For this long, a backward step may be that of a relay that has not noticed a pause of its host.
_BACKWARD_STEP_TIMEOUT_NS = 5 * 10**9


class WorkerFullError(ConnectionError):
    """The worker refuses further sessions, but another of its node may not."""


class BeyondEndError(ServiceError):
    """The requested position has not been released."""


class HistoryChangedError(ServiceError):
    """The service's history does not continue the client's, as after a restore of the log."""


@dataclass(frozen=True)
class Key:
    batch_number: int
    hash: int
    release_time_ns: int
    path_compensation_ns: int
    clock_bound_ns: int
    key: bytes
    digest: bytes
    flags: int
    max_lead_ns: int
    results: bytes = b""

    @property
    def is_replayed(self) -> bool:
        return bool(self.flags & _FLAG_REPLAYED)


def encode_logon(
    firm: str,
    token: str,
    is_standby: bool = False,
    includes_ordering: bool = False,
    is_recorder: bool = False,
) -> bytes:
    options = _OPTION_STANDBY * is_standby | _OPTION_ORDERING * includes_ordering
    block = struct.pack("<HB", VERSION, options | _OPTION_RECORDER * is_recorder)
    return encode_feed_message(_LOGON, block, encode_text(firm) + encode_text(token))


def decode_key(message: Message) -> Key:
    return Key(*message.unpack_fields(_KEY_FORMAT), results=message.data)  # type: ignore[misc]


def unseal_message(secret: AESGCM, sealed: Message) -> Message:
    try:
        message = secret.decrypt(sealed.unpack_fields("8s")[0] + bytes(4), sealed.data, None)
    except InvalidTag as error:
        raise ConnectionError("a Sealed message fails authentication") from error
    return decode_message(SCHEMA_ID, message, VERSION)


class RelaySession:
    """Reads one ordered stream. A slow consumer fills the socket, and the relay then waits."""

    def __init__(self, encoded_topics: bytes | None = None) -> None:
        # An i64 for each topic, once the latest snapshots are located.
        self.topic_starts = b""
        # Whether the relay has stated that the located batch has a record before the start.
        self.has_earlier_record = False
        # The batch with the model that is in force at the subscription, until a reader takes it.
        self.model_batch: bytes | None = None
        self._encoded_topics = encoded_topics
        self.epoch = 0
        self.is_results_only = False
        self.is_live = False
        self.is_stalled = False
        self.is_subscribed = False
        self.is_logged_on = False
        self.data_message_count = 0
        self._cleanup = contextlib.ExitStack()
        self._tasks: list[asyncio.Task[None]] = []
        self._next_batch_number = 0
        self._located_sequence = 0
        self._keys: dict[int, Key] = {}
        self._ciphertexts: dict[int, Ciphertext] = {}
        self._messages: asyncio.Queue[tuple[Message, bool] | Exception] = asyncio.Queue()
        # Only the data connection waits, so that a slow consumer delays no ServerStatus.
        self._queue_capacity = asyncio.Semaphore(_MAX_QUEUED_COUNT)
        self._prober = Prober(None)
        self._validator = DataValidator()
        self.is_replaying = False
        self._is_stopped = False
        self._stalled_heartbeat_count = 0
        # For recent probes: the monotonic time that the relay echoes, and the unslewed time.
        self._probe_times_ns: deque[tuple[int, int]] = deque(maxlen=_CLOCK_SAMPLE_COUNT)
        # For recent probes: the unslewed send time, and the market time of the arrival.
        self._probe_arrivals_ns: deque[tuple[int, int]] = deque(maxlen=_CLOCK_SAMPLE_COUNT)
        self._wall_offset_ns, _ = measure_wall_offset_ns()
        # For the message that gives the best lower bound of market time: the market time of the
        # send, and an unslewed time after the arrival.
        self._relay_time_ns = (0, 0)
        # The same times for the latest message.
        self._last_relay_time_ns = (0, 0)
        # The last one that no backward step precedes, or whose step has outlasted its timeout.
        self._floor_time_ns = (0, 0)

    def accept_logon(self, control: Connection, host: str, reply: Message) -> None:
        ticket, secret, self.epoch, self._spread_target_ns, data_port, self.is_results_only = (
            reply.unpack_fields("16s16sqiH?")
        )
        self._control, self.is_logged_on = control, True
        if self._encoded_topics is not None:
            self.is_results_only = True
            control.send(encode_feed_message(_SELECT_TOPICS, b"", self._encoded_topics))
        self._tasks = [
            asyncio.create_task(self._receive_data(host, data_port, ticket, AESGCM(secret))),
            asyncio.create_task(self._send_progress()),
        ]

    def add_control_message(self, message: Message) -> None:
        self._add_message(message, False)

    def stop(self, error: Exception) -> None:
        """Stops reading and sending. The consumer gets `error` after the queued messages."""
        for task in self._tasks:
            task.cancel()
        self._is_stopped = True
        self._messages.put_nowait(error)

    def close(self) -> None:
        """Closes the data connection. Before the relay has ended the session, that closes both."""
        self._cleanup.close()

    async def locate_sequence(
        self, sequence: int, deadline: float, includes_events: bool = False
    ) -> tuple[int, int]:
        """Returns the number of the batch that holds `sequence`, and `sequence`.

        For 0, it returns the number and the first sequence number of the next batch, and for -1
        those of the earliest of the topics' latest snapshots.

        Raises ConnectionError if the relay is stalled once `time.monotonic()` passes `deadline`.
        """
        self._send_request(_LOCATE, struct.pack("<q?", sequence, includes_events))
        while not self._next_batch_number:
            if self.is_stalled and time.monotonic() > deadline:
                raise ConnectionError(f"the relay has no leader, or lacks sequence {sequence}")
            await self._process_message()
        return self._next_batch_number, self._located_sequence

    async def wait_until_level(
        self, active: "RelaySession", get_subscription: Callable[[], tuple[int, int] | None]
    ) -> None:
        """Measures the path, subscribes, and returns once replacing `active` delays no batch."""
        while len(self._probe_arrivals_ns) < _CLOCK_SAMPLE_COUNT:
            await self._process_message()
        while not (self.is_subscribed and self.is_live) and (subscription := get_subscription()):
            if not self.is_subscribed:
                self.send_subscription(*subscription)
            batch_number = self._next_batch_number
            key = self._keys.get(batch_number)
            if key and (active.is_replaying or not key.is_replayed):
                return
            if key and batch_number < subscription[0] and batch_number in self._ciphertexts:
                del self._keys[batch_number], self._ciphertexts[batch_number]
                self._next_batch_number += 1
                self._validator.record_authentic_progress()
            else:
                await self._process_message()

    def send_subscription(self, batch_number: int, previous_hash: int) -> None:
        self.is_subscribed, self.is_live = True, False
        self._next_batch_number = batch_number
        block = struct.pack("<qQq", batch_number, previous_hash, 0)
        self._send_request(_SUBSCRIBE, block)

    async def receive_batch(self) -> tuple[Key, bytes] | None:
        """Returns the next batch if it is complete, or else processes one more message."""
        key = self._keys.get(self._next_batch_number)
        ciphertext = self._ciphertexts.get(self._next_batch_number)
        plaintext = key and ciphertext and ciphertext.decrypt_batch(key.key, key.digest)
        if key is None or not plaintext:
            await self._process_message()
            return None
        del self._keys[key.batch_number], self._ciphertexts[key.batch_number]
        self._next_batch_number += 1
        self._stalled_heartbeat_count = 0
        self._validator.record_authentic_progress()
        if key.flags & _FLAG_HOLD and self._relay_time_ns[0]:
            # The lower bound trails market time by the path delay, which the relay has measured.
            lead_ns = min(key.path_compensation_ns, key.max_lead_ns - key.clock_bound_ns)
            hold_end_ns = key.release_time_ns - lead_ns
            earliest_time_ns = self._compute_earliest_market_time_ns(read_raw_clock_ns())
            await asyncio.sleep((hold_end_ns - earliest_time_ns) / 1e9)
        return key, plaintext

    def is_late(self, key: Key) -> bool:
        """Returns whether a delivery at this moment may be outside the spread target."""
        if key.flags & _FLAG_LATE or not self._probe_arrivals_ns:
            return True
        floor_ns = self._compute_floor_ns(read_raw_clock_ns())
        lag_ns = max(self._compute_latest_market_time_ns(), floor_ns) - key.release_time_ns
        return bool(key.max_lead_ns + lag_ns > self._spread_target_ns)

    def _send_request(self, template_id: int, block: bytes) -> None:
        if not self._is_stopped:
            self._control.send(encode_feed_message(template_id, block))

    def _compute_earliest_market_time_ns(self, now_ns: int) -> int:
        return _compute_lower_bound_ns(*self._relay_time_ns, now_ns)

    def _compute_floor_ns(self, now_ns: int) -> int:
        """Returns a lower bound on market time that allows for any slew."""
        send_time_ns, arrival_time_ns = self._floor_time_ns
        elapsed_ns = now_ns - arrival_time_ns
        if not send_time_ns or elapsed_ns > _BACKWARD_STEP_TIMEOUT_NS:
            return 0
        return send_time_ns + elapsed_ns - elapsed_ns // _SLEW_DIVISOR

    def _backdate_probes(self) -> None:
        """Adds a forward step, which may be a suspension, to the age of the earlier probes."""
        min_offset_ns, max_offset_ns = measure_wall_offset_ns()
        suspension_ns = min_offset_ns - self._wall_offset_ns
        self._wall_offset_ns = max(min_offset_ns, min(self._wall_offset_ns, max_offset_ns))
        if suspension_ns <= 0:
            return
        for index, (monotonic_ns, send_ns) in enumerate(list(self._probe_times_ns)):
            self._probe_times_ns[index] = monotonic_ns, send_ns - suspension_ns
        for index, (send_ns, arrival_ns) in enumerate(list(self._probe_arrivals_ns)):
            self._probe_arrivals_ns[index] = send_ns - suspension_ns, arrival_ns

    def _compute_latest_market_time_ns(self) -> int:
        self._backdate_probes()
        now_ns = read_raw_clock_ns()
        return min(_compute_upper_bound_ns(*probe, now_ns) for probe in self._probe_arrivals_ns)

    def _discard_refuted_probes(self, now_ns: int) -> None:
        """A probe from before a forward step of market time gives too low an upper bound."""
        if self._last_relay_time_ns[0]:
            lower_bound_ns = _compute_lower_bound_ns(*self._last_relay_time_ns, now_ns)
            for probe in list(self._probe_arrivals_ns):
                if _compute_upper_bound_ns(*probe, now_ns) < lower_bound_ns:
                    self._probe_arrivals_ns.remove(probe)

    async def _receive_data(self, host: str, port: int, ticket: bytes, secret: AESGCM) -> None:
        try:
            connection = await Connection.open(SCHEMA_ID, host, port, None)
            self._cleanup.callback(connection.close)
            connection.send(encode_feed_message(_ATTACH, ticket))
            while True:
                await self._queue_capacity.acquire()
                message = await connection.receive(SILENCE_TIMEOUT_S, VERSION)
                if message.template_id == _CIPHERTEXT:
                    message.unpack_fields("q")  # Checks the unauthenticated block length.
                else:
                    self._validator.check_nonce(*message.unpack_fields("q"))
                    message = unseal_message(secret, message)
                self.data_message_count += 1
                self._add_message(message, True)
        except (*CONNECTION_ERRORS, ServiceError) as error:
            # Anyone on the path can corrupt the data connection, so that must not end the feed.
            self._messages.put_nowait(ConnectionError(repr(error)))

    def _add_message(self, message: Message, is_from_data_connection: bool) -> None:
        if message.template_id in (_KEY, _HEARTBEAT):
            self._record_relay_time(*message.unpack_fields("q"))
        self._messages.put_nowait((message, is_from_data_connection))

    def _record_relay_time(self, send_time_ns: int) -> None:
        """Runs at the arrival. A bound that a hold has delayed would prolong the next hold."""
        now_ns = read_raw_clock_ns()
        if send_time_ns and (
            not self._relay_time_ns[0]
            or send_time_ns > self._compute_earliest_market_time_ns(now_ns)
        ):
            self._relay_time_ns = send_time_ns, now_ns
        if send_time_ns > self._compute_floor_ns(now_ns):
            self._floor_time_ns = send_time_ns, now_ns
        self._last_relay_time_ns = send_time_ns, now_ns
        self._discard_refuted_probes(now_ns)

    async def _process_message(self) -> None:
        self._validator.start_wait()
        received = await self._messages.get()
        if isinstance(received, Exception):
            raise received
        message, is_from_data_connection = received
        self._validator.end_wait(is_from_data_connection)
        if is_from_data_connection:
            self._queue_capacity.release()
        self.is_stalled = False
        template_id = message.template_id
        if template_id == _CIPHERTEXT:
            self._add_ciphertext(message.unpack_fields("q")[0], message.data)
        elif template_id == _LOCATE_REPLY:
            self._next_batch_number, self._located_sequence = message.unpack_fields("qq")
            self.topic_starts = message.data
            self.has_earlier_record = any(message.block[24:25])  # Absent from a relay of 0.4.0.
        elif template_id == _HEARTBEAT:
            self._process_heartbeat(message)
        else:
            key = decode_key(message)
            self._record_relay_state(message, key.flags)
            # A sealed key follows its own ciphertext, and those of all earlier batches.
            if (
                is_from_data_connection
                and min([key.batch_number, *self._keys]) not in self._ciphertexts
            ):
                raise self._create_ciphertext_error()
            if key.flags & _FLAG_MODEL_ONLY:
                if ciphertext := self._ciphertexts.pop(key.batch_number, None):
                    self.model_batch = ciphertext.decrypt_batch(key.key, key.digest)
                    if self.model_batch is None:
                        raise self._create_ciphertext_error()
                    self._validator.record_authentic_progress()
            else:
                self._keys[key.batch_number] = key

    def _add_ciphertext(self, batch_number: int, data: bytes) -> None:
        # The relay sends a ciphertext at most 64 batches ahead of the next key.
        if self._next_batch_number in self._keys and len(self._ciphertexts) > 64:
            raise self._create_ciphertext_error()
        self._ciphertexts[batch_number] = Ciphertext(data)
        self._validator.add_ciphertext(len(data))

    def _record_relay_state(self, message: Message, flags: int) -> None:
        self.is_replaying = bool(flags & _FLAG_REPLAYED)
        send_time_ns, probe_monotonic_ns, probe_receive_time_ns = message.unpack_fields("qqq")
        if send_time_ns:
            self._prober.record_timestamp(send_time_ns, message.receive_time_ns)
        while self._probe_times_ns and self._probe_times_ns[0][0] <= probe_monotonic_ns:
            monotonic_ns, unslewed_ns = self._probe_times_ns.popleft()
            if monotonic_ns == probe_monotonic_ns:
                self._probe_arrivals_ns.append((unslewed_ns, probe_receive_time_ns))
                self._discard_refuted_probes(read_raw_clock_ns())

    def _process_heartbeat(self, message: Message) -> None:
        flags, next_batch_number = message.unpack_fields(_HEARTBEAT_FORMAT)
        self._record_relay_state(message, flags)
        is_batch_missing = next_batch_number > self._next_batch_number
        is_progress = not is_batch_missing and not self._is_stale(*message.unpack_fields("q"))
        if is_progress:
            self._validator.record_authentic_progress()
        self.is_live = is_progress and not flags & (_FLAG_REPLAYED | _FLAG_NO_LEADER)
        self.is_stalled = not self.is_live
        if is_batch_missing or self._next_batch_number in self._keys:
            self._stalled_heartbeat_count += 1
            if (
                self._next_batch_number in self._keys
                and self._next_batch_number in self._ciphertexts
            ) or self._stalled_heartbeat_count > _MAX_STALLED_HEARTBEAT_COUNT:
                raise self._create_ciphertext_error()

    def _is_stale(self, send_time_ns: int) -> bool:
        """A path can hold heartbeats back, and pass on one for each timeout."""
        if not send_time_ns or not self._probe_arrivals_ns:
            return False
        return self._compute_latest_market_time_ns() - send_time_ns > SILENCE_TIMEOUT_S * 1e9

    def _create_ciphertext_error(self) -> ConnectionError:
        return ConnectionError(f"the ciphertext of batch {self._next_batch_number} was altered")

    async def _send_progress(self) -> None:
        for probe_count in itertools.count():
            self._backdate_probes()
            unslewed_ns = read_raw_clock_ns()
            probe = self._prober.sample_probe()
            self._probe_times_ns.append((probe[1], unslewed_ns))
            block = struct.pack(f"<qq{PROBE_FORMAT}", self._next_batch_number, 0, *probe)
            self._send_request(_PROGRESS, block)
            is_measuring = probe_count < _INITIAL_PROGRESS_COUNT
            await asyncio.sleep(
                _INITIAL_PROGRESS_INTERVAL_S if is_measuring else _PROGRESS_INTERVAL_S
            )


def _compute_lower_bound_ns(send_ns: int, arrival_ns: int, now_ns: int) -> int:
    """Bounds market time at `now_ns` by a message that was sent at the market time `send_ns`."""
    return send_ns + now_ns - arrival_ns - _compute_max_drift_ns(now_ns - arrival_ns)


def _compute_upper_bound_ns(send_ns: int, arrival_ns: int, now_ns: int) -> int:
    """Bounds market time at `now_ns` by a probe that arrived at the market time `arrival_ns`."""
    return arrival_ns + now_ns - send_ns + _compute_max_drift_ns(now_ns - send_ns)


def _compute_max_drift_ns(elapsed_ns: int) -> int:
    return elapsed_ns // (_DRIFT_DIVISOR if HAS_RAW_CLOCK else _SLEW_DIVISOR)


def encode_feed_message(template_id: int, block: bytes, data: bytes = b"") -> bytes:
    return encode_message(SCHEMA_ID, template_id, block, data, VERSION)


def check_reject(message: Message) -> Message:
    if message.template_id != _REJECT:
        return message
    (status,) = message.unpack_fields("B")
    error_types: dict[int, type[Exception]] = {
        _UNAVAILABLE: ConnectionError,
        _TOO_MANY_CONNECTIONS: WorkerFullError,
        _BEYOND_END: BeyondEndError,
        _HISTORY_CHANGED: HistoryChangedError,
    }
    raise error_types.get(status, ServiceError)(message.decode_text())
