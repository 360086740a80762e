"""A frame reports no usable bound for a stamp that no probe describes."""

import time
from unittest import mock

import pytest
from test_standby import ScriptedCluster, ScriptedConnection, run_script

from bilbrook import gateway
from bilbrook import gateway_messages as messages

HOUR_NS = 3600 * 10**9
NO_BOUND = -1
STEP_NS = 1000 * 10**9


@pytest.fixture
def clock(monkeypatch: pytest.MonkeyPatch) -> mock.Mock:
    """The real-time clock is ahead by `offset_ns`, and `submit` itself sends no frame."""
    clock = mock.Mock(offset_ns=0)
    read_time_ns = time.time_ns
    monkeypatch.setattr(time, "time_ns", lambda: read_time_ns() + clock.offset_ns)
    monkeypatch.setattr(gateway, "_MIN_FRAME_INTERVAL_NS", 2**63)
    return clock


async def read_bound_and_step_count(connection: ScriptedConnection) -> tuple[int, int]:
    while not (frame := await connection.read_request(messages.FRAME)).data:
        pass
    return frame.unpack_fields("56xqi")


@pytest.mark.parametrize(("step_ns", "expected"), [(0, (NO_BOUND, 0)), (STEP_NS, (HOUR_NS, 1))])
def test_backlog_across_step(clock: mock.Mock, step_ns: int, expected: tuple[int, int]) -> None:
    async def script(cluster: ScriptedCluster) -> None:
        standby = await cluster.accept_standby("b1")
        cluster.gateway.submit(b"order").cancel()
        await cluster.active.read_order()

        clock.offset_ns = step_ns
        cluster.active.raise_error(EOFError())
        await standby.accept_logon()

        assert await read_bound_and_step_count(standby) == expected

    run_script(script)


@pytest.mark.parametrize(
    ("last_offset_ns", "expected"), [(STEP_NS, (NO_BOUND, 1)), (0, (HOUR_NS, 2))]
)
def test_steps_between_frames(
    clock: mock.Mock, last_offset_ns: int, expected: tuple[int, int]
) -> None:
    async def script(cluster: ScriptedCluster) -> None:
        await cluster.active.read_request(messages.FRAME)

        clock.offset_ns = STEP_NS
        cluster.gateway.submit(b"order").cancel()
        clock.offset_ns = last_offset_ns

        assert await read_bound_and_step_count(cluster.active) == expected

    run_script(script)
