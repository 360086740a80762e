"""`read_feed` times out only if no relay supplies the feed."""

import asyncio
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
from bilbrook.relay_session import RelaySession
from bilbrook.wire import CONNECT_TIMEOUT_S, Connection


def test_times_out_on_stalled_relays_without_connection_error() -> None:
    async def script(preferred: ScriptedRelay, backup: ScriptedRelay) -> None:
        await asyncio.sleep(1.05)
        preferred.heartbeat_flags = backup.heartbeat_flags = FLAG_REPLAYED | FLAG_DEGRADED
        await asyncio.sleep(32)

    with pytest.raises(TimeoutError, match="has no leader"):
        read_batch_during(script)


@pytest.mark.parametrize(("flags", "host_count"), [(0, 1), (FLAG_DEGRADED, 2)])
def test_times_out_if_no_relay_locates_start(
    monkeypatch: pytest.MonkeyPatch, flags: int, host_count: int
) -> None:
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
    monkeypatch.setattr(RelaySession, "should_move", lambda session: session._is_degraded)
    with pytest.raises(TimeoutError, match="has no leader"):
        VirtualTimeSelector().run_coroutine(read_batch())
    assert len(hosts) == host_count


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
        assert [host for host, relay in relays.items() if relay.connection_count] == [expected_host]
        await feed.aclose()

    monkeypatch.setattr(Connection, "open", open_connection)
    VirtualTimeSelector().run_coroutine(read_batch())
    assert [relay.connection_count for relay in relays.values()] == [0, 0]
