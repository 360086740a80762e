"""Outcomes that `wait_for`, `shield` or a task of `wait` passes on towards the application."""

import asyncio

import pytest
from test_confirmation import read_confirmation_after_delivery, run_script_in_virtual_time
from test_standby import ScriptedCluster

EXPECTED_FAILURE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bug-python-wrapped-outcome.md"
)


def wrap_future(wrapper: str, future: asyncio.Future) -> asyncio.Future:
    if wrapper == "shield":
        return asyncio.shield(future)
    if wrapper == "wait":
        return asyncio.create_task(asyncio.wait([future]))
    return asyncio.create_task(asyncio.wait_for(future, 60))


@EXPECTED_FAILURE
@pytest.mark.parametrize("delay_s", [1, 4])
@pytest.mark.parametrize("wrapper", ["shield", "wait", "wait_for"])
def test_confirms_no_wrapped_outcome_of_pending_gather(wrapper: str, delay_s: float) -> None:
    async def script(cluster: ScriptedCluster) -> None:
        other = asyncio.get_running_loop().create_future()
        basket = asyncio.gather(wrap_future(wrapper, cluster.gateway.submit(b"order")), other)
        await asyncio.sleep(0.001)
        cluster.active.send_acknowledgement(1, 70)
        await asyncio.sleep(delay_s)
        early_sequence = await read_confirmation_after_delivery(cluster)

        other.set_result(None)
        await basket

        assert (early_sequence, await read_confirmation_after_delivery(cluster)) == (0, 1)

    run_script_in_virtual_time(script)


@EXPECTED_FAILURE
@pytest.mark.parametrize("wrapper", ["shield", "wait", "wait_for"])
def test_confirms_no_outcome_of_unread_wrapper(wrapper: str) -> None:
    async def script(cluster: ScriptedCluster) -> None:
        wrapped_future = wrap_future(wrapper, cluster.gateway.submit(b"order"))
        await asyncio.sleep(0.001)
        cluster.active.send_acknowledgement(1, 70)
        await asyncio.sleep(1)
        early_sequence = await read_confirmation_after_delivery(cluster)

        await wrapped_future

        assert (early_sequence, await read_confirmation_after_delivery(cluster)) == (0, 1)

    run_script_in_virtual_time(script)
