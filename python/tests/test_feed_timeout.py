"""`read_feed` times out only if no relay supplies the feed."""

import asyncio
from collections.abc import Awaitable, Callable
from unittest import mock

import pytest
from test_changed_history import POSITION
from test_relay_changes import (
    CUT_OFF_FLAGS,
    FLAG_DEGRADED,
    FLAG_REPLAYED,
    ScriptedRelay,
    read_batch_during,
)
from test_timeouts import VirtualTimeSelector

from bilbrook import read_feed
from bilbrook.credentials import Endpoint
from bilbrook.wire import CONNECT_TIMEOUT_S, Connection


def test_times_out_on_stalled_relays_without_connection_error() -> None:
    async def script(preferred: ScriptedRelay, backup: ScriptedRelay) -> None:
        await asyncio.sleep(1.05)
        preferred.heartbeat_flags = backup.heartbeat_flags = FLAG_REPLAYED | FLAG_DEGRADED
        await asyncio.sleep(32)

    with pytest.raises(TimeoutError, match="has no leader"):
        read_batch_during(script)


@pytest.mark.parametrize("flags", [0, FLAG_DEGRADED])
def test_times_out_if_no_relay_locates_start(monkeypatch: pytest.MonkeyPatch, flags: int) -> None:
    relays = {"preferred": ScriptedRelay(), "backup": ScriptedRelay()}
    endpoints = [Endpoint(name, name, 1) for name in relays]
    hosts = set()

    async def open_connection(_schema_id: int, host: str, _port: int, tls: object) -> Connection:
        hosts.add(host)
        relays[host].heartbeat_flags = FLAG_REPLAYED | flags
        return relays[host].open_connection(is_control=tls is not None)

    async def read_batch() -> None:
        credentials = mock.Mock(firm="acme", token="t0", relays=endpoints)
        async with asyncio.timeout(6):
            await anext(read_feed(credentials, 1, timeout_s=5))

    monkeypatch.setattr(Connection, "open", open_connection)
    with pytest.raises(TimeoutError, match="has no leader"):
        VirtualTimeSelector().run_coroutine(read_batch())
    assert len(hosts) == 2


def test_live_feed_times_out_on_cut_off_relays() -> None:
    async def script(preferred: ScriptedRelay, backup: ScriptedRelay) -> None:
        await asyncio.sleep(1.05)
        preferred.heartbeat_flags = backup.heartbeat_flags = CUT_OFF_FLAGS
        await asyncio.sleep(32)

    with pytest.raises(TimeoutError, match="has no leader"):
        read_batch_during(script)


def test_idle_feed_survives_outages_shorter_than_timeout() -> None:
    async def script(preferred: ScriptedRelay, backup: ScriptedRelay) -> None:
        for flags, duration_s in [(0, 35), (CUT_OFF_FLAGS, 25), (FLAG_DEGRADED, 35)] * 2:
            preferred.heartbeat_flags = backup.heartbeat_flags = flags
            await asyncio.sleep(duration_s)

    read_batch_during(script)


@pytest.mark.parametrize(
    ("preferred_delay_s", "backup_delay_s", "expected_host"),
    [(5, 0, "backup"), (3, 3, "preferred"), (1, 0, "preferred")],
)
def test_uses_first_relay_that_answers_within_short_timeout(
    monkeypatch: pytest.MonkeyPatch, preferred_delay_s: int, backup_delay_s: int, expected_host: str
) -> None:
    relays = {"preferred": ScriptedRelay(), "backup": ScriptedRelay()}
    delays_s = {"preferred": preferred_delay_s, "backup": backup_delay_s}

    async def open_connection(_schema_id: int, host: str, _port: int, tls: object) -> Connection:
        await asyncio.sleep(delays_s[host] if tls else 0)
        if delays_s[host] == CONNECT_TIMEOUT_S:
            raise TimeoutError
        return relays[host].open_connection(is_control=tls is not None)

    async def read_batch() -> None:
        endpoints = [Endpoint(name, name, 1) for name in relays]
        credentials = mock.Mock(firm="acme", token="t0", relays=endpoints)
        feed = read_feed(credentials, position=POSITION, timeout_s=4)
        async with asyncio.timeout(4):
            await anext(feed)
        await asyncio.sleep(4)
        assert [host for host, relay in relays.items() if relay.connection_count == 2] == [
            expected_host
        ]
        await feed.aclose()

    monkeypatch.setattr(Connection, "open", open_connection)
    VirtualTimeSelector().run_coroutine(read_batch())
    assert [relay.unclosed_count for relay in relays.values()] == [0, 0]


def read_with_short_timeout(
    relays: dict[str, ScriptedRelay],
    delays_s: dict[str, float],
    script: Callable[[VirtualTimeSelector], Awaitable[None]],
) -> tuple[int, BaseException | None]:
    """Returns the delivery count and the error of a feed with `timeout_s=4` after `script`."""
    selector = VirtualTimeSelector()
    deliveries = []

    async def open_connection(_schema_id: int, host: str, _port: int, tls: object) -> Connection:
        delay_s = delays_s.get(host, 0) if tls else 0
        await asyncio.sleep(delay_s)
        if delay_s == CONNECT_TIMEOUT_S:
            raise TimeoutError
        return relays[host].open_connection(is_control=tls is not None)

    async def read_batches() -> None:
        endpoints = [Endpoint(name, name, 1) for name in relays]
        credentials = mock.Mock(firm="acme", token="t0", relays=endpoints)
        async for delivery in read_feed(credentials, position=POSITION, timeout_s=4):
            deliveries.append(delivery)

    async def run_script() -> BaseException | None:
        reader = asyncio.create_task(read_batches())
        await script(selector)
        return reader.exception() if reader.done() else None

    with (
        mock.patch.object(Connection, "open", open_connection),
    ):
        error = selector.run_coroutine(run_script())
    return len(deliveries), error


@pytest.mark.parametrize(("flags", "is_timeout_expected"), [(0, False), (CUT_OFF_FLAGS, True)])
def test_own_pause_is_not_stall_time(flags: int, is_timeout_expected: bool) -> None:
    relay = ScriptedRelay()

    async def script(selector: VirtualTimeSelector) -> None:
        await asyncio.sleep(1.05)
        relay.heartbeat_flags = CUT_OFF_FLAGS
        await asyncio.sleep(1)
        selector.time_s += 10
        await asyncio.sleep(0.2)  # The heartbeats that the socket buffered during the pause.
        relay.heartbeat_flags = flags
        await asyncio.sleep(3)

    _, error = read_with_short_timeout({"preferred": relay}, {}, script)
    assert isinstance(error, TimeoutError) if is_timeout_expected else error is None


@pytest.mark.parametrize("delays_s", [{"backup": CONNECT_TIMEOUT_S, "third": 0}, {"backup": 3}])
def test_moves_within_short_timeout(delays_s: dict[str, float]) -> None:
    relays = {name: ScriptedRelay() for name in ["preferred", *delays_s]}

    async def script(_selector: VirtualTimeSelector) -> None:
        await asyncio.sleep(1.05)
        relays["preferred"].heartbeat_flags = CUT_OFF_FLAGS
        await asyncio.sleep(7)

    assert read_with_short_timeout(relays, delays_s, script) == (1, None)


def test_keeps_slow_attempt_if_backup_has_no_leader() -> None:
    relays = {"preferred": ScriptedRelay(), "backup": ScriptedRelay()}
    relays["backup"].heartbeat_flags = CUT_OFF_FLAGS | FLAG_REPLAYED

    with mock.patch.object(relays["backup"], "_send_batch"):
        result = read_with_short_timeout(relays, {"preferred": 3}, lambda _: asyncio.sleep(7))

    assert result == (1, None)
