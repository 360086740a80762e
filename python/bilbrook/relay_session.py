"""The control and data connections of a participant to one relay."""

import asyncio
import contextlib
import struct
import time
from collections import deque
from collections.abc import Callable, Coroutine
from dataclasses import dataclass

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from bilbrook.batch import Ciphertext
from bilbrook.credentials import Credentials, Endpoint
from bilbrook.socket_times import HAS_RAW_CLOCK, read_raw_clock_ns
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
_LOCATE, _LOCATE_REPLY, _SUBSCRIBE, _SEALED = 9, 10, 11, 12
_RETRYABLE_STATUSES = (1, 5)
_BEYOND_END, _HISTORY_CHANGED = 7, 8
_FLAG_LATE, _FLAG_HOLD, _FLAG_DEGRADED, _FLAG_REPLAYED, _FLAG_MODEL_ONLY = 1, 2, 4, 8, 16
_FLAG_NO_LEADER = 32
_KEY_FORMAT = "24xqQqii16s32sBi"
_HEARTBEAT_FORMAT = "24xBq"
_SILENCE_TIMEOUT_S = 1.0
_REPLY_TIMEOUT_S = 5.0
_PROGRESS_INTERVAL_S = 0.1
_MIN_SESSION_NS = 2_000_000_000  # Limits the moves of a client whose relays are all degraded.
_MAX_QUEUED_COUNT = 64
# A key waits for its ciphertext during at most this many heartbeats, which take one second.
_MAX_STALLED_HEARTBEAT_COUNT = 20
_CLOCK_SAMPLE_COUNT = 8
_DRIFT_DIVISOR = 2000  # 500 ppm
_SLEW_DIVISOR = 8  # Covers a time daemon's slew of up to 10%.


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

    @property
    def is_replayed(self) -> bool:
        return bool(self.flags & _FLAG_REPLAYED)


def encode_logon(firm: str, token: str) -> bytes:
    block = struct.pack("<Hx", VERSION)
    return _encode_feed_message(_LOGON, block, encode_text(firm) + encode_text(token))


def decode_key(message: Message) -> Key:
    return Key(*message.unpack_fields(_KEY_FORMAT))


def unseal_message(secret: AESGCM, sealed: Message) -> Message:
    try:
        message = secret.decrypt(sealed.unpack_fields("8s")[0] + bytes(4), sealed.data, None)
    except InvalidTag as error:
        raise ConnectionError("a Sealed message fails authentication") from error
    return decode_message(SCHEMA_ID, message, VERSION)


class RelaySession:
    """Reads one ordered stream. A slow consumer fills the socket, and the relay then waits."""

    def __init__(self, cleanup: contextlib.ExitStack) -> None:
        self.epoch = 0
        self.is_results_only = False
        self.is_live = False
        self.is_stalled = False
        self.is_subscribed = False
        self.endpoints: list[Endpoint] = []
        self._cleanup = cleanup
        self._next_batch_number = 0
        self._located_sequence = 0
        self._keys: dict[int, Key] = {}
        self._ciphertexts: dict[int, Ciphertext] = {}
        self._messages: asyncio.Queue[tuple[Message, bool] | Exception] = asyncio.Queue(
            _MAX_QUEUED_COUNT
        )
        self._prober = Prober(None)
        self._start_time_ns = time.monotonic_ns()
        self._is_degraded = False
        self._is_leader_lost = False
        self._is_replaying = False
        # Whether this candidate may have batches that the active session's slow relay lacks.
        self._may_be_ahead = False
        self._rejection: ServiceError | None = None
        self._stalled_heartbeat_count = 0
        # For recent probes: the monotonic time that the relay echoes, and the unslewed time.
        self._probe_times_ns: deque[tuple[int, int]] = deque(maxlen=_CLOCK_SAMPLE_COUNT)
        # For recent probes: the unslewed send time, and the market time of the arrival.
        self._probe_arrivals_ns: deque[tuple[int, int]] = deque(maxlen=_CLOCK_SAMPLE_COUNT)
        # For the message that gives the best lower bound of market time: the market time of the
        # send, and an unslewed time after the arrival.
        self._relay_time_ns = (0, 0)
        # The same times for the latest message.
        self._last_relay_time_ns = (0, 0)

    async def connect(self, credentials: Credentials, endpoint: Endpoint) -> None:
        tls = (credentials.create_tls_context(), endpoint.node)
        self._control = await Connection.open(SCHEMA_ID, endpoint.host, endpoint.port, tls)
        self._cleanup.callback(self._control.close)
        self._control.send(encode_logon(credentials.firm, credentials.token))
        reply = _check_reject(await self._control.receive(_REPLY_TIMEOUT_S, VERSION))
        ticket, secret, self.epoch, self._spread_target_ns, data_port, self.is_results_only = (
            reply.unpack_fields("16s16sqiH?")
        )
        for line in reply.decode_text().splitlines():
            node, _zone, host, port = line.split()
            self.endpoints.append(Endpoint(node, host, int(port)))
        data = await Connection.open(SCHEMA_ID, endpoint.host, data_port, None)
        self._cleanup.callback(data.close)
        data.send(_encode_feed_message(_ATTACH, ticket))
        self._start_task(self._receive_messages(self._control, None))
        self._start_task(self._receive_messages(data, AESGCM(secret)))
        self._start_task(self._send_progress())

    async def locate_sequence(self, sequence: int, deadline: float) -> tuple[int, int]:
        """Returns the number of the batch that holds `sequence`, and `sequence`.

        For 0, it returns the number and the first sequence number of the next batch.

        Raises ConnectionError if the relay is degraded, or `time.monotonic()` passes `deadline`.
        """
        self._control.send(_encode_feed_message(_LOCATE, struct.pack("<q", sequence)))
        while not self._next_batch_number:
            if self.should_move() or (self.is_stalled and time.monotonic() > deadline):
                raise ConnectionError(f"the relay has no leader, or lacks sequence {sequence}")
            await self._process_message()
        return self._next_batch_number, self._located_sequence

    async def check_health(self) -> bool:
        """Waits until the path is measured, and returns whether the relay is not degraded."""
        async with asyncio.timeout(_REPLY_TIMEOUT_S):
            while len(self._probe_arrivals_ns) < _CLOCK_SAMPLE_COUNT and not self._is_degraded:
                await self._process_message()
        return not self._is_degraded

    async def check_liveness(self) -> bool:
        """Waits for the subscription's first key or live heartbeat; False if it is a replay."""
        async with asyncio.timeout(_REPLY_TIMEOUT_S):
            while not self._keys and not self.is_live:
                await self._process_message()
        return not any(key.is_replayed for key in self._keys.values())

    async def check_takeover(
        self, active: "RelaySession", find_subscription: Callable[[int], tuple[int, int] | None]
    ) -> bool:
        """Returns whether this new session should replace `active`.

        It waits for a key or the live end, since a relay that trails the leader also notices the
        leader's failure late. After a final rejection it returns True, and the next read raises.
        """
        await self._process_message()  # The first heartbeat has the relay's flags.
        if self._is_degraded and not self._is_leader_lost and not active._is_leader_lost:
            # A relay that trails the leader by over 1 s rejects Locate, so the flag comes first.
            self._may_be_ahead = (
                active._is_replaying or await self._locate_live_end() > active._next_batch_number
            )
        if self._is_better_than(active) and (subscription := find_subscription(self.epoch)):
            self.send_subscription(*subscription)
            try:
                while self._is_better_than(active) and not self._keys and not self.is_live:
                    await self._process_message()
            except ServiceError as error:
                self._rejection = error
        return self._is_better_than(active)

    def send_subscription(self, batch_number: int, previous_hash: int) -> None:
        self.is_subscribed = True
        self._next_batch_number = batch_number
        block = struct.pack("<qQq", batch_number, previous_hash, 0)
        self._control.send(_encode_feed_message(_SUBSCRIBE, block))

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
        lag_ns = self._compute_latest_market_time_ns() - key.release_time_ns
        return bool(key.max_lead_ns + lag_ns > self._spread_target_ns)

    def should_move(self) -> bool:
        """Returns whether the relay asks its participants to move, and names another."""
        return (
            self._is_degraded
            and len({endpoint.node for endpoint in self.endpoints}) > 1
            and time.monotonic_ns() - self._start_time_ns > _MIN_SESSION_NS
        )

    async def _locate_live_end(self) -> int:
        """Returns the number of the relay's next batch, and leaves the session unsubscribed."""
        self._control.send(_encode_feed_message(_LOCATE, struct.pack("<q", 0)))
        async with asyncio.timeout(_REPLY_TIMEOUT_S):
            while not self._next_batch_number:
                await self._process_message()
        batch_number, self._next_batch_number = self._next_batch_number, 0
        return batch_number

    def _is_better_than(self, active: "RelaySession") -> bool:
        if self._is_degraded and (
            self._is_leader_lost or not (active._is_leader_lost or self._may_be_ahead)
        ):
            return False
        return active._is_degraded

    def _compute_earliest_market_time_ns(self, now_ns: int) -> int:
        return _compute_lower_bound_ns(*self._relay_time_ns, now_ns)

    def _compute_latest_market_time_ns(self) -> int:
        now_ns = read_raw_clock_ns()
        return min(_compute_upper_bound_ns(*probe, now_ns) for probe in self._probe_arrivals_ns)

    def _discard_refuted_probes(self, now_ns: int) -> None:
        """A probe from before a forward step of market time gives too low an upper bound."""
        if self._last_relay_time_ns[0]:
            lower_bound_ns = _compute_lower_bound_ns(*self._last_relay_time_ns, now_ns)
            for probe in list(self._probe_arrivals_ns):
                if _compute_upper_bound_ns(*probe, now_ns) < lower_bound_ns:
                    self._probe_arrivals_ns.remove(probe)

    def _start_task(self, coroutine: Coroutine[None, None, None]) -> None:
        self._cleanup.callback(asyncio.create_task(coroutine).cancel)

    async def _receive_messages(self, connection: Connection, secret: AESGCM | None) -> None:
        """`secret` is None for the control connection, which is silent for long periods."""
        timeout_s = _SILENCE_TIMEOUT_S if secret else None
        try:
            while True:
                message = await connection.receive(timeout_s, VERSION)
                if message.template_id == _CIPHERTEXT:
                    message.unpack_fields("q")  # Checks the unauthenticated block length.
                elif secret:
                    message = unseal_message(secret, message)
                if message.template_id in (_KEY, _HEARTBEAT):
                    self._record_relay_time(*message.unpack_fields("q"))
                await self._messages.put((message, secret is not None))
        except (*CONNECTION_ERRORS, ServiceError) as error:
            # Anyone on the path can corrupt the data connection, so that must not end the feed.
            await self._messages.put(ConnectionError(repr(error)) if secret else error)

    def _record_relay_time(self, send_time_ns: int) -> None:
        """Runs at the arrival. A bound that a hold has delayed would prolong the next hold."""
        now_ns = read_raw_clock_ns()
        if send_time_ns and (
            not self._relay_time_ns[0]
            or send_time_ns > self._compute_earliest_market_time_ns(now_ns)
        ):
            self._relay_time_ns = send_time_ns, now_ns
        self._last_relay_time_ns = send_time_ns, now_ns
        self._discard_refuted_probes(now_ns)

    async def _process_message(self) -> None:
        received = self._rejection or await self._messages.get()
        if isinstance(received, Exception):
            raise received
        message, is_from_data_connection = received
        self.is_stalled = False
        template_id = _check_reject(message).template_id
        if template_id == _CIPHERTEXT:
            self._add_ciphertext(message.unpack_fields("q")[0], message.data)
        elif template_id == _LOCATE_REPLY:
            self._next_batch_number, self._located_sequence = message.unpack_fields("qq")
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
                self._ciphertexts.pop(key.batch_number, None)
            else:
                self._keys[key.batch_number] = key

    def _add_ciphertext(self, batch_number: int, data: bytes) -> None:
        # The relay sends a ciphertext at most 64 batches ahead of the next key.
        if self._next_batch_number in self._keys and len(self._ciphertexts) > 64:
            raise self._create_ciphertext_error()
        self._ciphertexts[batch_number] = Ciphertext(data)

    def _record_relay_state(self, message: Message, flags: int) -> None:
        self._is_degraded = bool(flags & _FLAG_DEGRADED)
        self._is_leader_lost = bool(flags & _FLAG_NO_LEADER)
        self._is_replaying = bool(flags & _FLAG_REPLAYED)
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
        self.is_live = not flags & (_FLAG_REPLAYED | _FLAG_NO_LEADER) and not is_batch_missing
        self.is_stalled = not self.is_live
        if is_batch_missing or self._next_batch_number in self._keys:
            self._stalled_heartbeat_count += 1
            if (
                self._next_batch_number in self._keys
                and self._next_batch_number in self._ciphertexts
            ) or self._stalled_heartbeat_count > _MAX_STALLED_HEARTBEAT_COUNT:
                raise self._create_ciphertext_error()

    def _create_ciphertext_error(self) -> ConnectionError:
        return ConnectionError(f"the ciphertext of batch {self._next_batch_number} was altered")

    async def _send_progress(self) -> None:
        while True:
            unslewed_ns = read_raw_clock_ns()
            probe = self._prober.sample_probe()
            self._probe_times_ns.append((probe[1], unslewed_ns))
            block = struct.pack(f"<qq{PROBE_FORMAT}", self._next_batch_number, 0, *probe)
            self._control.send(_encode_feed_message(_PROGRESS, block))
            await asyncio.sleep(_PROGRESS_INTERVAL_S)


def _compute_lower_bound_ns(send_ns: int, arrival_ns: int, now_ns: int) -> int:
    """Bounds market time at `now_ns` by a message that was sent at the market time `send_ns`."""
    return send_ns + now_ns - arrival_ns - _compute_max_drift_ns(now_ns - arrival_ns)


def _compute_upper_bound_ns(send_ns: int, arrival_ns: int, now_ns: int) -> int:
    """Bounds market time at `now_ns` by a probe that arrived at the market time `arrival_ns`."""
    return arrival_ns + now_ns - send_ns + _compute_max_drift_ns(now_ns - send_ns)


def _compute_max_drift_ns(elapsed_ns: int) -> int:
    return elapsed_ns // (_DRIFT_DIVISOR if HAS_RAW_CLOCK else _SLEW_DIVISOR)


def _encode_feed_message(template_id: int, block: bytes, data: bytes = b"") -> bytes:
    return encode_message(SCHEMA_ID, template_id, block, data, VERSION)


def _check_reject(message: Message) -> Message:
    if message.template_id != _REJECT:
        return message
    (status,) = message.unpack_fields("B")
    if status in _RETRYABLE_STATUSES:
        raise ConnectionError(message.decode_text())
    error_types = {_BEYOND_END: BeyondEndError, _HISTORY_CHANGED: HistoryChangedError}
    raise error_types.get(status, ServiceError)(message.decode_text())
