"""Only a running combinator of `asyncio` withholds an outcome."""

import asyncio
from unittest import mock

import pytest
from test_confirmation import read_confirmation_after_delivery, run_script_in_virtual_time
from test_standby import ScriptedCluster

from bilbrook import Acknowledgement
from bilbrook.outcome_future import OutcomeFuture

OUTCOME = Acknowledgement(1, 70, 1000)


@pytest.mark.parametrize("is_resolved_first", [False, True])
def test_keeps_confirming_after_gather_rejects_argument(is_resolved_first: bool) -> None:
    async def script(cluster: ScriptedCluster) -> None:
        future = cluster.gateway.submit(b"order")
        cluster.active.send_acknowledgement(1, 70)
        if is_resolved_first:
            await asyncio.sleep(0.001)
        with pytest.raises(TypeError):
            asyncio.gather(future, None)
        await asyncio.sleep(2)
        assert await read_confirmation_after_delivery(cluster) == 0

        await asyncio.sleep(2)

        assert await read_confirmation_after_delivery(cluster) == 1

    run_script_in_virtual_time(script)


def test_keeps_confirming_after_wait_rejects_argument(monkeypatch: pytest.MonkeyPatch) -> None:
    # `wait` iterates over a set, in which the future must precede the invalid argument 1.
    monkeypatch.setattr(OutcomeFuture, "__hash__", lambda _: 0)

    async def script(cluster: ScriptedCluster) -> None:
        future = cluster.gateway.submit(b"order")
        with pytest.raises(AttributeError):
            await asyncio.wait([future, 1])
        cluster.active.send_acknowledgement(1, 70)

        await asyncio.sleep(4)

        assert await read_confirmation_after_delivery(cluster) == 1

    run_script_in_virtual_time(script)


@pytest.mark.parametrize("return_when", [asyncio.ALL_COMPLETED, asyncio.FIRST_COMPLETED])
@pytest.mark.parametrize("is_gathered", [False, True])
def test_running_wait_withholds_outcome_after_another_rejects_argument(
    return_when: str, is_gathered: bool
) -> None:
    async def script(cluster: ScriptedCluster) -> None:
        future = cluster.gateway.submit(b"order")
        future = asyncio.gather(future) if is_gathered else future
        # A list replaces the set of `wait`, so that the future precedes the invalid argument.
        with (
            mock.patch.object(asyncio.tasks, "set", list, create=True),
            pytest.raises(AttributeError),
        ):
            await asyncio.wait([future, None], return_when=return_when)
        await asyncio.wait([future], timeout=0.01)
        other = asyncio.get_running_loop().create_future()
        waiter = asyncio.create_task(asyncio.wait([future, other]))
        cluster.active.send_acknowledgement(1, 70)
        await asyncio.sleep(4)
        assert await read_confirmation_after_delivery(cluster) == 0

        other.set_result(None)
        await waiter
        await asyncio.sleep(0.1)

        assert await read_confirmation_after_delivery(cluster) == 1

    run_script_in_virtual_time(script)


# These two functions have the qualified names of functions in `asyncio.tasks`.
def gather(future: asyncio.Future) -> bool:
    return future.done()


def _wait(future: asyncio.Future) -> None:
    def ignore_future(_: asyncio.Future) -> None:
        pass

    future.remove_done_callback(ignore_future)


def test_application_function_named_gather_can_call_done() -> None:
    async def check_future() -> None:
        future = OutcomeFuture(mock.Mock(), mock.Mock())
        future.set_result(OUTCOME)

        assert gather(future)

    asyncio.run(check_future())


def test_application_function_named_wait_does_not_end_combinator() -> None:
    async def script(cluster: ScriptedCluster) -> None:
        future = cluster.gateway.submit(b"order")
        other = asyncio.get_running_loop().create_future()
        waiter = asyncio.create_task(asyncio.wait([future, other]))
        cluster.active.send_acknowledgement(1, 70)
        await asyncio.sleep(0.001)

        _wait(future)

        assert await read_confirmation_after_delivery(cluster) == 0
        waiter.cancel()

    run_script_in_virtual_time(script)
