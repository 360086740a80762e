"""`read_feed` times out while every relay is connected but none supplies the feed."""

import asyncio

import pytest
from test_relay_changes import FLAG_DEGRADED, FLAG_REPLAYED, ScriptedRelay, read_batch_during


def test_times_out_on_stalled_relays_without_connection_error() -> None:
    async def script(preferred: ScriptedRelay, backup: ScriptedRelay) -> None:
        await asyncio.sleep(1.05)
        preferred.heartbeat_flags = backup.heartbeat_flags = FLAG_REPLAYED | FLAG_DEGRADED
        await asyncio.sleep(32)

    with pytest.raises(TimeoutError, match="has no leader"):
        read_batch_during(script)
