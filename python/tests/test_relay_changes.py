"""`read_feed` against scripted relays without sockets, in virtual time."""

import asyncio
import contextlib
import struct
import time
from collections.abc import Awaitable, Callable
from unittest import mock

import pytest
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from test_changed_history import POSITION
from test_timeouts import VirtualTimeSelector
from test_vectors import read_vector

from bilbrook import Gateway, HistoryChangedError, read_feed, relay_session
from bilbrook.credentials import Endpoint
from bilbrook.relay_connector import RelayConnector
from bilbrook.relay_session import SCHEMA_ID, VERSION
from bilbrook.wire import Connection, decode_message, encode_message, encode_text

LOGON, LOGON_REPLY, REJECT, HEARTBEAT, PROGRESS, SUBSCRIBE, SEALED = 1, 2, 3, 7, 8, 11, 12
LOCATE, LOCATE_REPLY, SERVER_STATUS, ENDPOINTS, START_SESSION, STANDBY = 9, 10, 13, 16, 17, 18
UNAVAILABLE, UNAUTHORIZED, HISTORY_CHANGED = 1, 2, 8
FLAG_HOLD, FLAG_DEGRADED, FLAG_REPLAYED, FLAG_NO_LEADER = 2, 4, 8, 32
CUT_OFF_FLAGS = FLAG_DEGRADED | FLAG_NO_LEADER
SECRET = bytes(16)


class ScriptedRelay:
    """Serves the batch of the test vectors, to one session at a time.

    Its `ServerStatus` follows `heartbeat_flags`: without a leader its position stops, and if it is
    otherwise degraded it drains. `connection_count` is 1 for a standby, and 2 with a session.
    """

    def __init__(self) -> None:
        self.reject_status = 0
        self.nonce = 0
        self.nonce_step = 1
        self.heartbeat_flags = 0
        self.next_batch_number = 0
        self.live_end_batch_number = POSITION.next_batch_number + 1
        self.probe_receive_time_ns = 1
        self.corrupt_offset: int | None = None
        self.key = bytearray(read_vector("feed", "Key"))
        self.subscription_count = 0
        self.lag_s = 0.0
        self.is_position_frozen = False
        self.sends_status = True
        self.handshake_count = 0
        self._position_ns = 0
        self._is_return_requested = False
        self._readers: dict[bool, asyncio.StreamReader] = {}
        self._has_session = False
        self._pending_data = bytearray()
        self.unclosed_count = 0

    @property
    def connection_count(self) -> int:
        return len(self._readers)

    def open_connection(self, is_control: bool) -> Connection:
        reader = self._readers[is_control] = asyncio.StreamReader()
        if is_control:
            self._control = reader
            self.handshake_count += 1
        else:
            self._data = reader
            self._send_data(b"")
        self.unclosed_count += 1
        writer = mock.Mock(write=lambda data: self._process_request(data), is_closing=lambda: False)
        writer.transport.abort = lambda: self._record_close(reader)
        return Connection(SCHEMA_ID, reader, writer)

    def _record_close(self, reader: asyncio.StreamReader) -> None:
        self.unclosed_count -= 1
        self._readers = {key: it for key, it in self._readers.items() if it is not reader}

    def _send_status(self, control: asyncio.StreamReader) -> None:
        if self._readers.get(True) is not control:
            return
        flags = self.heartbeat_flags & CUT_OFF_FLAGS
        if flags != CUT_OFF_FLAGS and not self.is_position_frozen:
            self._position_ns = int((100 + time.monotonic() - self.lag_s) * 1e9)
        is_return_requested = self._is_return_requested and not flags and not self._has_session
        block = struct.pack(
            "<qqq??13x", 6, 1, self._position_ns, flags == FLAG_DEGRADED, is_return_requested
        )
        if self.sends_status:
            control.feed_data(encode_message(SCHEMA_ID, SERVER_STATUS, block, b"", VERSION))
        asyncio.get_running_loop().call_later(0.25, self._send_status, control)

    def _send_data(self, data: bytes) -> None:
        self._pending_data += data
        if reader := self._readers.get(False):
            reader.feed_data(bytes(self._pending_data))
            self._pending_data.clear()

    def _process_request(self, framed_message: bytes) -> None:
        request = decode_message(SCHEMA_ID, framed_message[4:], VERSION)
        if request.template_id == LOGON and self.reject_status:
            self._send_reply(REJECT, bytes([self.reject_status]))
        elif request.template_id == LOGON:
            self._send_status(self._control)
        elif request.template_id == STANDBY:
            (self._is_return_requested,) = request.unpack_fields("?")
            self._has_session = False
            if reader := self._readers.pop(False, None):
                reader.feed_eof()
        elif request.template_id == START_SESSION:
            self._has_session = True
            self._pending_data.clear()
            self._send_reply(LOGON_REPLY, struct.pack("<16x16sqiH?", SECRET, 6, 1, 2, False))
        elif request.template_id == LOCATE:
            live_end_batch_number = self.next_batch_number or self.live_end_batch_number
            self._send_reply(LOCATE_REPLY, struct.pack("<qq", live_end_batch_number, 1))
        elif request.template_id == PROGRESS:
            block = struct.pack(
                "<qqqBq",
                1,
                *request.unpack_fields("24xq"),
                self.probe_receive_time_ns,
                self.heartbeat_flags,
                self.next_batch_number,
            )
            self._send_sealed(encode_message(SCHEMA_ID, HEARTBEAT, block, b"", VERSION))
        elif request.template_id == SUBSCRIBE:
            self.subscription_count += 1
            if request.unpack_fields("q") == (POSITION.next_batch_number,):
                self._send_batch()

    def _send_batch(self) -> None:
        ciphertext = bytearray(read_vector("feed", "Ciphertext"))
        if self.corrupt_offset is not None:
            ciphertext[self.corrupt_offset] ^= 8
        self._send_data(ciphertext)
        self._send_sealed(bytes(self.key))

    def _send_reply(self, template_id: int, block: bytes, text: str = "") -> None:
        self._control.feed_data(
            encode_message(SCHEMA_ID, template_id, block, encode_text(text), VERSION)
        )

    def _send_sealed(self, framed_message: bytes) -> None:
        self.nonce += self.nonce_step
        nonce = struct.pack("<q", self.nonce)
        data = AESGCM(SECRET).encrypt(nonce + bytes(4), framed_message[4:], None)
        self._send_data(encode_message(SCHEMA_ID, SEALED, nonce, data, VERSION))


def read_batch_during(
    script: Callable[[ScriptedRelay, ScriptedRelay], Awaitable[None]],
    third_relay: ScriptedRelay | None = None,
) -> float:
    """Returns the time of the only delivery, and checks that no connection outlives the feed."""
    relays = {"preferred": ScriptedRelay(), "backup": ScriptedRelay()}
    if third_relay:
        relays["third"] = third_relay
    delivery_times_s = []

    async def open_connection(_schema_id: int, host: str, _port: int, tls: object) -> Connection:
        return relays[host].open_connection(is_control=tls is not None)

    async def read_batches() -> None:
        endpoints = [Endpoint(name, name, 1) for name in relays]
        credentials = mock.Mock(firm="acme", token="t0", relays=endpoints)
        async for delivery in read_feed(credentials, position=POSITION):
            assert delivery.batch.batch_number == POSITION.next_batch_number
            delivery_times_s.append(time.monotonic())

    async def run_script() -> None:
        reader = asyncio.create_task(read_batches())
        await script(relays["preferred"], relays["backup"])
        reader.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await reader

    with mock.patch.object(Connection, "open", open_connection):
        VirtualTimeSelector().run_coroutine(run_script())
    assert len(delivery_times_s) == 1
    assert [relay.unclosed_count for relay in relays.values()] == [0] * len(relays)
    return delivery_times_s[0]


def test_holds_batch_until_release_time(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(relay_session, "read_raw_clock_ns", lambda: int(time.monotonic() * 1e9))

    async def script(preferred: ScriptedRelay, _backup: ScriptedRelay) -> None:
        # The path delay is 4 ms, and market time is 104 ms when the key arrives.
        struct.pack_into("<q", preferred.key, 4 + 8, 100_000_000)
        struct.pack_into("<qi", preferred.key, 4 + 48, 114_000_000, 4_000_000)
        struct.pack_into("<Bi", preferred.key, 4 + 112, FLAG_HOLD, 4_000_004)
        preferred.probe_receive_time_ns = 108_000_000
        await asyncio.sleep(1)

    assert read_batch_during(script) == pytest.approx(0.010)


def test_returns_to_preferred_relay_once_it_is_healthy() -> None:
    async def script(preferred: ScriptedRelay, backup: ScriptedRelay) -> None:
        for status, flags in [(UNAVAILABLE, 0), (UNAUTHORIZED, 0), (0, FLAG_DEGRADED), (0, 0)]:
            assert preferred.subscription_count == 0
            preferred.reject_status, preferred.heartbeat_flags = status, flags
            await asyncio.sleep(22)

        assert (preferred.subscription_count, backup.subscription_count) == (1, 1)
        assert (preferred.connection_count, backup.connection_count) == (2, 1)

    read_batch_during(script)


@pytest.mark.parametrize("has_backup", [True, False])
def test_leaves_relay_that_sends_data_without_statuses(has_backup: bool) -> None:
    async def script(preferred: ScriptedRelay, backup: ScriptedRelay) -> None:
        backup.reject_status = 0 if has_backup else UNAVAILABLE
        await asyncio.sleep(3)
        preferred.sends_status = False
        await asyncio.sleep(2)

        assert backup.subscription_count == (1 if has_backup else 0)
        assert (preferred.subscription_count, preferred.handshake_count) == (1, 1)

    read_batch_during(script)


def test_keeps_live_session_while_preferred_relay_lags() -> None:
    async def script(preferred: ScriptedRelay, backup: ScriptedRelay) -> None:
        preferred.reject_status = UNAVAILABLE
        await asyncio.sleep(1)
        preferred.reject_status, preferred.heartbeat_flags = 0, FLAG_REPLAYED
        await asyncio.sleep(30)
        assert (backup.subscription_count, backup.connection_count) == (1, 2)

        preferred.heartbeat_flags = 0
        await asyncio.sleep(30)

        assert (preferred.connection_count, backup.connection_count) == (2, 1)

    read_batch_during(script)


def test_repeats_no_batch_that_both_sessions_receive() -> None:
    async def script(preferred: ScriptedRelay, backup: ScriptedRelay) -> None:
        preferred.reject_status = UNAVAILABLE
        with mock.patch.object(ScriptedRelay, "_send_batch"):
            await asyncio.sleep(1)
            preferred.reject_status, preferred.heartbeat_flags = 0, FLAG_REPLAYED
            async with asyncio.timeout(30):
                while preferred.subscription_count == 0:
                    await asyncio.sleep(0.1)
        for relay in (backup, preferred):
            relay._send_batch()
            await asyncio.sleep(0.5)

        assert (preferred.connection_count, backup.connection_count) == (2, 1)
        assert preferred.subscription_count == 1

    read_batch_during(script)


@pytest.mark.parametrize("offset", range(21))
def test_recovers_from_flipped_bit_in_ciphertext_message(offset: int) -> None:
    async def script(preferred: ScriptedRelay, _backup: ScriptedRelay) -> None:
        preferred.corrupt_offset = offset
        await asyncio.sleep(3)

    read_batch_during(script)


def test_leaves_relay_whose_heartbeats_pass_while_batch_is_withheld() -> None:
    async def script(preferred: ScriptedRelay, backup: ScriptedRelay) -> None:
        preferred.next_batch_number = POSITION.next_batch_number + 1
        with mock.patch.object(preferred, "_send_batch"):
            await asyncio.sleep(5)

        assert backup.subscription_count == 1

    read_batch_during(script)


def test_does_not_fall_behind_by_holding_batches(monkeypatch: pytest.MonkeyPatch) -> None:
    """Keys arrive 3 ms before their release time, and a batch is released every 2 ms."""
    monkeypatch.setattr(relay_session, "read_raw_clock_ns", lambda: int(time.monotonic() * 1e9))
    relay = ScriptedRelay()
    batch_count = 4000

    async def open_connection(_schema_id: int, _host: str, _port: int, tls: object) -> Connection:
        return relay.open_connection(is_control=tls is not None)

    async def send_batches() -> None:
        ciphertext = bytearray(read_vector("feed", "Ciphertext"))
        for batch_number in range(1, batch_count + 1):
            await asyncio.sleep(0.002)
            now_ns = int(time.monotonic() * 1e9)
            struct.pack_into("<q", ciphertext, 12, batch_number)
            struct.pack_into("<qqqq", relay.key, 12, now_ns, 0, 0, batch_number)
            struct.pack_into("<qii", relay.key, 52, now_ns + 3_000_000, 0, 0)
            struct.pack_into("<Bi", relay.key, 116, FLAG_HOLD, 0)
            relay._data.feed_data(ciphertext)
            relay._send_sealed(bytes(relay.key))

    async def measure_lags_ns() -> list[int]:
        lags_ns: list[int] = []
        credentials = mock.Mock(firm="acme", token="t0", relays=[Endpoint("a", "a", 1)])
        with contextlib.closing(RelayConnector(credentials, lambda: None, 30)) as connector:
            session = await connector.wait_for_session(1)
            session._next_batch_number = 1
            sender = asyncio.create_task(send_batches())
            while len(lags_ns) < batch_count:
                if batch := await session.receive_batch():
                    lags_ns.append(int(time.monotonic() * 1e9) - batch[0].release_time_ns)
                    if len(lags_ns) == 100:
                        await asyncio.sleep(0.3)
            await sender
        return lags_ns

    with mock.patch.object(Connection, "open", open_connection):
        lags_ns = VirtualTimeSelector().run_coroutine(measure_lags_ns())

    assert min(lags_ns) > -1000
    assert max(lags_ns[300:]) < 1_000_000


@pytest.mark.parametrize("is_gateway", [False, True])
def test_tries_each_node_before_second_worker(is_gateway: bool) -> None:
    endpoints = [Endpoint(host[0], host, 1) for host in ["b1", "b2", "a1", "a2"]]
    credentials = mock.Mock(firm="acme", gateway_ids=[0], ingresses=endpoints, relays=endpoints)

    async def connect_client() -> None:
        await (Gateway(credentials).__aenter__() if is_gateway else anext(read_feed(credentials)))

    with (
        mock.patch.object(Connection, "open", side_effect=TimeoutError) as open_connection,
        pytest.raises(TimeoutError),
    ):
        VirtualTimeSelector().run_coroutine(connect_client())

    hosts = [call.args[1] for call in open_connection.call_args_list]
    assert hosts[:4] == ["b1", "a1", "b2", "a2"]


def test_times_out_if_no_relay_confirms_live_end() -> None:
    async def script(preferred: ScriptedRelay, backup: ScriptedRelay) -> None:
        await asyncio.sleep(1.05)
        preferred.heartbeat_flags = backup.heartbeat_flags = FLAG_REPLAYED | FLAG_DEGRADED
        preferred._data.set_exception(ConnectionResetError())
        await asyncio.sleep(32)

    with pytest.raises(TimeoutError, match="has no leader"):
        read_batch_during(script)


def test_reconnects_after_pause_longer_than_timeout() -> None:
    async def script(preferred: ScriptedRelay, backup: ScriptedRelay) -> None:
        await asyncio.sleep(1.05)
        asyncio.get_running_loop()._selector.time_s += 33
        preferred._data.set_exception(ConnectionResetError())
        await asyncio.sleep(1)

        assert backup.subscription_count == 1

    read_batch_during(script)


def test_keeps_degraded_relay_until_another_accepts_logon() -> None:
    async def script(preferred: ScriptedRelay, backup: ScriptedRelay) -> None:
        with mock.patch.object(backup, "_process_request"):
            await asyncio.sleep(1)
            preferred.heartbeat_flags = FLAG_DEGRADED
            for _ in range(12):
                await asyncio.sleep(1)
                assert (preferred.subscription_count, preferred.connection_count) == (1, 2)
        await asyncio.sleep(8)
        assert (preferred.connection_count, backup.connection_count) == (1, 2)

        preferred.heartbeat_flags = 0
        await asyncio.sleep(30)
        assert (preferred.connection_count, backup.connection_count) == (2, 1)

    read_batch_during(script)


def test_keeps_degraded_relay_while_other_is_degraded() -> None:
    async def script(preferred: ScriptedRelay, backup: ScriptedRelay) -> None:
        preferred.heartbeat_flags = backup.heartbeat_flags = FLAG_DEGRADED
        await asyncio.sleep(10)
        assert (preferred.subscription_count, backup.subscription_count) == (1, 0)

        backup.heartbeat_flags = 0
        await asyncio.sleep(0.7)

        assert (preferred.connection_count, backup.subscription_count) == (1, 1)

    read_batch_during(script)


@pytest.mark.parametrize("preferred_flags", [CUT_OFF_FLAGS, FLAG_DEGRADED])
def test_moves_to_degraded_relay_that_has_later_batch(preferred_flags: int) -> None:
    async def script(preferred: ScriptedRelay, backup: ScriptedRelay) -> None:
        preferred.heartbeat_flags, backup.heartbeat_flags = preferred_flags, FLAG_DEGRADED
        preferred.lag_s = 2
        await asyncio.sleep(3)

        assert (backup.connection_count, backup.subscription_count) == (2, 1)
        assert (preferred.connection_count, preferred.subscription_count) == (1, 1)

    read_batch_during(script)


@pytest.mark.parametrize(
    ("preferred_flags", "backup_flags", "is_move_expected"),
    [
        (CUT_OFF_FLAGS, FLAG_DEGRADED, True),
        (CUT_OFF_FLAGS, CUT_OFF_FLAGS, False),
        (FLAG_DEGRADED, CUT_OFF_FLAGS, False),
        (FLAG_DEGRADED | FLAG_REPLAYED, CUT_OFF_FLAGS, False),
        # These backups trail a leader that has failed, so they never confirm the live end.
        (CUT_OFF_FLAGS, FLAG_DEGRADED | FLAG_REPLAYED, False),
        (CUT_OFF_FLAGS, FLAG_REPLAYED, False),
        (FLAG_DEGRADED | FLAG_REPLAYED, FLAG_DEGRADED | FLAG_REPLAYED, False),
    ],
)
def test_moves_only_to_relay_that_has_leader(
    preferred_flags: int, backup_flags: int, is_move_expected: bool
) -> None:
    async def script(preferred: ScriptedRelay, backup: ScriptedRelay) -> None:
        await asyncio.sleep(1)
        preferred.heartbeat_flags, backup.heartbeat_flags = preferred_flags, backup_flags
        backup.is_position_frozen = bool(backup_flags & FLAG_REPLAYED)
        await asyncio.sleep(25)
        assert preferred.subscription_count == 1

        (backup if is_move_expected else preferred).heartbeat_flags = 0
        await asyncio.sleep(1)

        expected_counts = (1, 2) if is_move_expected else (2, 1)
        assert (preferred.connection_count, backup.connection_count) == expected_counts
        assert preferred.subscription_count == 1

    read_batch_during(script)


@pytest.mark.parametrize("preferred_flags", [CUT_OFF_FLAGS, FLAG_DEGRADED | FLAG_REPLAYED])
def test_moves_to_trailing_relay_at_its_first_batch(preferred_flags: int) -> None:
    async def script(preferred: ScriptedRelay, backup: ScriptedRelay) -> None:
        preferred.heartbeat_flags, preferred.lag_s = preferred_flags, 2
        backup.heartbeat_flags = FLAG_DEGRADED | FLAG_REPLAYED
        with mock.patch.object(ScriptedRelay, "_send_batch"):
            await asyncio.sleep(8)
        assert (preferred.connection_count, backup.subscription_count) == (1, 1)

        backup._send_batch()
        await asyncio.sleep(1)

    assert read_batch_during(script) == pytest.approx(8, abs=0.2)


def test_fails_over_without_handshake() -> None:
    async def script(preferred: ScriptedRelay, backup: ScriptedRelay) -> None:
        await asyncio.sleep(2)
        assert (backup.handshake_count, backup.subscription_count) == (1, 0)

        preferred._control.feed_eof()
        await asyncio.sleep(0.001)

        assert (backup.handshake_count, backup.subscription_count) == (1, 1)

    read_batch_during(script)


def test_finds_relay_that_only_endpoints_message_lists() -> None:
    relays = {"configured": ScriptedRelay(), "advertised": ScriptedRelay()}

    async def open_connection(_schema_id: int, host: str, _port: int, tls: object) -> Connection:
        return relays[host].open_connection(is_control=tls is not None)

    async def advertise_relay() -> None:
        credentials = mock.Mock(firm="acme", token="t0", relays=[Endpoint("a", "configured", 1)])
        with contextlib.closing(RelayConnector(credentials, lambda: None, 30)):
            await asyncio.sleep(0.1)
            relays["configured"]._send_reply(ENDPOINTS, b"", "b zone advertised 1")
            await asyncio.sleep(1)
            assert relays["advertised"].connection_count == 1

    with mock.patch.object(Connection, "open", open_connection):
        VirtualTimeSelector().run_coroutine(advertise_relay())


def test_reports_changed_history_at_move() -> None:
    async def script(preferred: ScriptedRelay, backup: ScriptedRelay) -> None:
        preferred.heartbeat_flags, backup.heartbeat_flags = CUT_OFF_FLAGS, FLAG_REPLAYED
        await asyncio.sleep(2)
        backup._send_reply(REJECT, bytes([HISTORY_CHANGED]))
        await asyncio.sleep(1)

    with pytest.raises(HistoryChangedError):
        read_batch_during(script)


def test_moves_to_healthy_relay_while_slow_one_lacks_batch() -> None:
    healthy = ScriptedRelay()

    async def script(preferred: ScriptedRelay, backup: ScriptedRelay) -> None:
        preferred.heartbeat_flags = CUT_OFF_FLAGS
        backup.heartbeat_flags, backup.lag_s = FLAG_DEGRADED | FLAG_REPLAYED, 4
        await asyncio.sleep(2)

    read_batch_during(script, healthy)

    assert healthy.subscription_count == 1


def test_replaying_feed_keeps_slow_relay_that_is_ahead() -> None:
    async def script(preferred: ScriptedRelay, backup: ScriptedRelay) -> None:
        preferred.heartbeat_flags = backup.heartbeat_flags = FLAG_DEGRADED | FLAG_REPLAYED
        backup.lag_s = 1
        await asyncio.sleep(10)

        assert backup.subscription_count == 0

    read_batch_during(script)
