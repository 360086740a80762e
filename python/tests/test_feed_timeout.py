"""`read_feed` times out while every relay is connected but none supplies the feed."""

import asyncio
from unittest import mock

import pytest
from test_relay_changes import FLAG_DEGRADED, FLAG_REPLAYED, ScriptedRelay, read_batch_during
from test_timeouts import VirtualTimeSelector

from bilbrook import read_feed
from bilbrook.credentials import Endpoint
from bilbrook.relay_session import RelaySession
from bilbrook.wire import Connection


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
