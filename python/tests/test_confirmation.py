"""The gateway confirms only outcomes that the application has, and ends when its scope does."""

import asyncio
import contextlib
import struct
from collections.abc import Awaitable, Callable
from functools import partial
from unittest import mock

import pytest
from test_standby import (
    TEST_TIMEOUT_S,
    ScriptedCluster,
    ScriptedConnection,
    run_script,
    start_cluster,
)
from test_timeouts import VirtualTimeSelector

from bilbrook import Acknowledgement, Gateway, ServiceError, ingress_connector
from bilbrook import gateway_messages as messages
from bilbrook.credentials import Endpoint
from bilbrook.wire import decode_message

ITERATION_COUNT = 50
CREDENTIALS = mock.Mock(
    firm="acme", token="t0", gateway_ids=[0], ingresses=[Endpoint("a", "a1", 1)]
)


def read_confirmed_sequence(gateway: Gateway, connection: ScriptedConnection) -> int:
    """Submits an order, and returns the `confirmedGatewaySequence` of its frame."""
    with mock.patch.object(connection, "send") as send:
        gateway.submit(b"order").cancel()
        gateway.flush()
    frame = decode_message(messages.SCHEMA_ID, send.call_args.args[0][4:], messages.SCHEMA_VERSION)
    return frame.unpack_fields("qq")[1]


def run_script_in_virtual_time(script: Callable[[ScriptedCluster], Awaitable[None]]) -> None:
    async def run_with_cluster() -> None:
        async with start_cluster() as cluster:
            await script(cluster)

    VirtualTimeSelector().run_coroutine(run_with_cluster())


@pytest.mark.parametrize("is_nested", [False, True])
def test_confirms_outcome_after_application_has_it(is_nested: bool) -> None:
    async def script(cluster: ScriptedCluster) -> None:
        received = []
        future = cluster.gateway.submit(b"order")
        if is_nested:
            nested = asyncio.wait_for(asyncio.gather(asyncio.shield(future)), TEST_TIMEOUT_S)
            future = asyncio.ensure_future(nested)
        future.add_done_callback(received.append)
        cluster.active.send_acknowledgement(1, 70)

        for _ in range(ITERATION_COUNT):
            assert read_confirmed_sequence(cluster.gateway, cluster.active) <= len(received)
            await asyncio.sleep(0)

        assert read_confirmed_sequence(cluster.gateway, cluster.active) == 1

    run_script(script)


def test_stops_without_confirming_if_done_callback_raises() -> None:
    async def script(cluster: ScriptedCluster) -> None:
        cluster.gateway.submit(b"order").add_done_callback(mock.Mock(side_effect=OSError("full")))
        cluster.active.send_acknowledgement(1, 70)
        for _ in range(ITERATION_COUNT):
            assert read_confirmed_sequence(cluster.gateway, cluster.active) == 0
            await asyncio.sleep(0)

    with pytest.raises(ServiceError, match=r"callback failed: OSError\('full'\)"):
        run_script(script)


async def acknowledge_cancelled_order(on_missed_outcome: mock.Mock) -> None:
    cluster = ScriptedCluster()

    async def accept_logon() -> ScriptedConnection:
        connection = await cluster.accept_connection("a1")
        await connection.accept_logon()
        return connection

    with mock.patch.object(ingress_connector.Connection, "open", cluster.open_connection):
        logon = asyncio.create_task(accept_logon())
        async with Gateway(CREDENTIALS, on_missed_outcome=on_missed_outcome) as gateway:
            gateway.submit(b"order").cancel()
            (await logon).send_acknowledgement(1, 70)
            for _ in range(ITERATION_COUNT):
                await asyncio.sleep(0)


def test_reports_outcome_of_cancelled_future_as_missed() -> None:
    on_missed_outcome = mock.Mock()

    asyncio.run(acknowledge_cancelled_order(on_missed_outcome))

    on_missed_outcome.assert_called_once_with(Acknowledgement(1, 70, 1000))


@pytest.mark.parametrize("iteration_count", range(5))
def test_delivers_outcome_once_if_awaiting_task_is_cancelled(iteration_count: int) -> None:
    received = []

    async def receive_outcome(gateway: Gateway) -> None:
        received.append(await gateway.submit(b"order"))

    async def script(cluster: ScriptedCluster) -> None:
        task = asyncio.create_task(receive_outcome(cluster.gateway))
        await cluster.active.read_order()
        cluster.active.send_acknowledgement(1, 70)
        for _ in range(iteration_count):
            await asyncio.sleep(0)
        task.cancel()

        later = cluster.gateway.submit(b"order")
        cluster.active.send_acknowledgement(2, 71)
        await later
        later.cancel()

    with mock.patch("test_standby.Gateway", partial(Gateway, on_missed_outcome=received.append)):
        run_script(script)
    assert received == [Acknowledgement(1, 70, 1000)]


@pytest.mark.parametrize("iteration_count", range(6))
@pytest.mark.parametrize("is_timer", [False, True])
def test_delivers_basket_once_if_gathering_task_is_cancelled(
    iteration_count: int, is_timer: bool
) -> None:
    received = []

    async def receive_basket(gateway: Gateway) -> None:
        received.extend(await asyncio.gather(gateway.submit(b"a"), gateway.submit(b"b")))
        await asyncio.sleep(1)

    async def script(cluster: ScriptedCluster) -> None:
        task = asyncio.create_task(receive_basket(cluster.gateway))
        await asyncio.sleep(0.001)
        cluster.active.send_acknowledgement(1, 70)
        cluster.active.send_acknowledgement(2, 71)
        for _ in range(iteration_count):
            await asyncio.sleep(0)
        if is_timer:
            asyncio.get_running_loop().call_later(0, task.cancel)
        else:
            task.cancel()
        await asyncio.sleep(0.001)

    with mock.patch("test_standby.Gateway", partial(Gateway, on_missed_outcome=received.append)):
        run_script_in_virtual_time(script)
    assert received == [Acknowledgement(1, 70, 1000), Acknowledgement(2, 71, 1000)]


def count_deliveries_under_timeout(pattern: str, iteration_count: int) -> int:
    """The timeout expires after `iteration_count` iterations, and the outcome arrives after 3."""
    received = []

    async def receive_outcome(future: asyncio.Future, basket: asyncio.Future | None) -> None:
        with contextlib.suppress(TimeoutError):
            if pattern == "wait_for":
                received.extend(await asyncio.wait_for(asyncio.gather(future), 1))
                return
            async with asyncio.timeout(1):
                if basket:
                    received.extend(await basket)
                elif pattern == "shield":
                    await asyncio.shield(future)
                else:
                    future.add_done_callback(
                        lambda _: future.cancelled() or received.append(future.result())
                    )
                    is_gather = pattern == "callback_and_gather"
                    await (asyncio.gather(future) if is_gather else asyncio.wait([future]))
        if pattern == "shield":
            received.append(await future)

    async def script(cluster: ScriptedCluster) -> None:
        future = cluster.gateway.submit(b"order")
        basket = asyncio.gather(future) if pattern == "foreign_gather" else None
        task = asyncio.create_task(receive_outcome(future, basket))
        await asyncio.sleep(0.001)
        for index in range(9):
            if index == 3:
                cluster.active.send_acknowledgement(1, 70)
            if index == iteration_count:
                asyncio.get_running_loop()._selector.time_s += 1
            await asyncio.sleep(0)
        await task
        await asyncio.sleep(0.001)

    with mock.patch("test_standby.Gateway", partial(Gateway, on_missed_outcome=received.append)):
        run_script_in_virtual_time(script)
    return len(received)


@pytest.mark.parametrize(
    "pattern", ["wait_for", "shield", "callback_and_gather", "callback_and_wait"]
)
def test_delivers_outcome_once_under_timeout(pattern: str) -> None:
    assert [count_deliveries_under_timeout(pattern, count) for count in range(9)] == [1] * 9


def test_delivers_outcome_of_another_tasks_gather_under_timeout() -> None:
    assert all(count_deliveries_under_timeout("foreign_gather", count) == 1 for count in range(9))


@pytest.mark.parametrize("iteration_count", range(12))
@pytest.mark.parametrize("is_first_resolved", [False, True])
@pytest.mark.parametrize("is_timeout", [False, True])
@pytest.mark.parametrize("pattern", ["flat", "nested", "wait_for", "callback", "task"])
def test_delivers_each_outcome_of_cancelled_gathers_once(
    pattern: str, is_timeout: bool, is_first_resolved: bool, iteration_count: int
) -> None:
    """The first outcome arrives before the gathers or after 2 iterations, the second after 5."""
    received = []

    def receive_inner_result(inner: asyncio.Future) -> None:
        if not inner.exception():
            received.extend(inner.result())

    async def receive_outcome(future: asyncio.Future) -> None:
        received.append(await future)

    async def receive_outcomes(first: asyncio.Future, second: asyncio.Future) -> None:
        if pattern == "flat":
            received.extend(await asyncio.gather(first, second))
            return
        if pattern == "task":
            await asyncio.gather(receive_outcome(first), receive_outcome(second))
            return
        inner = asyncio.gather(first)
        outer = asyncio.gather(inner, asyncio.gather(second))
        if pattern == "callback":
            inner.add_done_callback(receive_inner_result)
            received.extend((await outer)[1])
        else:
            baskets = await (asyncio.wait_for(outer, 1) if pattern == "wait_for" else outer)
            received.extend(baskets[0] + baskets[1])
        outer.cancel()
        inner.cancel()

    async def script(cluster: ScriptedCluster) -> None:
        futures = [cluster.gateway.submit(b"order") for _ in range(2)]
        if is_first_resolved:
            cluster.active.send_acknowledgement(1, 70)
            await asyncio.sleep(0.001)
        task = asyncio.create_task(receive_outcomes(*futures))
        await asyncio.sleep(0.001)
        for index in range(12):
            if index == 2 and not is_first_resolved:
                cluster.active.send_acknowledgement(1, 70)
            if index == 5:
                cluster.active.send_acknowledgement(2, 71)
            if index == iteration_count and is_timeout and pattern == "wait_for":
                asyncio.get_running_loop()._selector.time_s += 1
            elif index == iteration_count and is_timeout:
                asyncio.get_running_loop().call_later(0, task.cancel)
            elif index == iteration_count:
                task.cancel()
            await asyncio.sleep(0)
        await asyncio.gather(task, return_exceptions=True)
        await asyncio.sleep(0.001)

    with mock.patch("test_standby.Gateway", partial(Gateway, on_missed_outcome=received.append)):
        run_script_in_virtual_time(script)
    assert sorted(outcome.gateway_sequence for outcome in received) == [1, 2]


def test_logs_on_as_new_client_when_entered_again() -> None:
    on_missed_outcome = mock.Mock()

    async def script(cluster: ScriptedCluster) -> None:
        cluster.gateway.submit(b"order").add_done_callback(mock.Mock(side_effect=OSError("full")))
        cluster.active.send_acknowledgement(1, 70)
        await cluster.active.is_closed.wait()
        with pytest.raises(ServiceError):
            await cluster.gateway.__aexit__()

        logon = asyncio.create_task(cluster.gateway.__aenter__())
        connection = await cluster.accept_connection("a1")
        connection.send_reply(messages.LOGON_ACCEPTED, struct.pack("<qqq", 2, 1, 1))
        connection.send_acknowledgement(1, 70)
        await logon

    with mock.patch("test_standby.Gateway", partial(Gateway, on_missed_outcome=on_missed_outcome)):
        run_script(script)
    on_missed_outcome.assert_called_once_with(Acknowledgement(1, 70, 1000))


def test_confirms_no_outcome_of_incomplete_gather() -> None:
    async def script(cluster: ScriptedCluster) -> None:
        futures = [cluster.gateway.submit(b"order") for _ in range(2)]
        asyncio.gather(*futures, return_exceptions=True)
        cluster.active.send_acknowledgement(1, 70)
        for _ in range(ITERATION_COUNT):
            await asyncio.sleep(0)

        assert read_confirmed_sequence(cluster.gateway, cluster.active) == 0

    run_script(script)


async def read_confirmation_after_delivery(cluster: ScriptedCluster) -> int:
    for _ in range(ITERATION_COUNT):
        read_confirmed_sequence(cluster.gateway, cluster.active)
        await asyncio.sleep(0)
    return read_confirmed_sequence(cluster.gateway, cluster.active)


@pytest.mark.parametrize("combinator", ["gather", "wait", "gather_of_tasks", "deferred_gather"])
def test_confirms_basket_once_it_is_complete(combinator: str) -> None:
    async def script(cluster: ScriptedCluster) -> None:
        futures = [cluster.gateway.submit(b"order") for _ in range(2)]
        if combinator == "gather":
            basket = asyncio.gather(*futures)
        elif combinator == "wait":
            basket = asyncio.create_task(asyncio.wait(futures))
        elif combinator == "gather_of_tasks":
            basket = asyncio.gather(*(asyncio.wait_for(future, None) for future in futures))
        cluster.active.send_acknowledgement(1, 70)
        assert await read_confirmation_after_delivery(cluster) == 0
        if combinator == "deferred_gather":
            basket = asyncio.gather(*futures)
            assert await read_confirmation_after_delivery(cluster) == 0

        cluster.active.send_acknowledgement(2, 71)

        is_unread = combinator in ("gather", "deferred_gather")
        assert await read_confirmation_after_delivery(cluster) == (0 if is_unread else 2)
        assert basket.done()
        await basket
        assert await read_confirmation_after_delivery(cluster) == 2

    run_script_in_virtual_time(script)


@pytest.mark.parametrize("delay_s", [1, 4])
@pytest.mark.parametrize("combinator", ["gather", "nested_gather", "wait", "wait_for_gather"])
def test_confirms_no_outcome_while_combinator_waits_for_other_awaitable(
    combinator: str, delay_s: float
) -> None:
    async def script(cluster: ScriptedCluster) -> None:
        future = cluster.gateway.submit(b"order")
        other = asyncio.get_running_loop().create_future()
        if combinator == "gather":
            basket = asyncio.gather(future, other)
        elif combinator == "nested_gather":
            basket = asyncio.gather(asyncio.gather(future), other)
        else:
            member = future if combinator == "wait" else asyncio.gather(future)
            basket = asyncio.create_task(asyncio.wait([member, other]))
        await asyncio.sleep(0)
        cluster.active.send_acknowledgement(1, 70)
        await asyncio.sleep(delay_s)
        assert await read_confirmation_after_delivery(cluster) == 0

        other.set_result(None)
        await basket

        assert await read_confirmation_after_delivery(cluster) == 1

    run_script_in_virtual_time(script)


@pytest.mark.parametrize("is_resolved_first", [False, True])
@pytest.mark.parametrize("is_nested", [False, True])
@pytest.mark.parametrize("ending", ["result", "exception", "cancel", "cancel_other"])
def test_confirms_outcome_once_mixed_gather_has_ended(
    ending: str, is_nested: bool, is_resolved_first: bool
) -> None:
    async def script(cluster: ScriptedCluster) -> None:
        future = cluster.gateway.submit(b"order")
        other = asyncio.get_running_loop().create_future()
        cluster.active.send_acknowledgement(1, 70)
        if is_resolved_first:
            await asyncio.sleep(0.001)
        basket = asyncio.gather(asyncio.gather(future) if is_nested else future, other)
        await asyncio.sleep(4)
        assert await read_confirmation_after_delivery(cluster) == 0

        if ending == "result":
            other.set_result(None)
        elif ending == "exception":
            other.set_exception(OSError("full"))
        else:
            (basket if ending == "cancel" else other).cancel()
        with contextlib.suppress(OSError, asyncio.CancelledError):
            await basket

        assert await read_confirmation_after_delivery(cluster) == 1

    run_script_in_virtual_time(script)


@pytest.mark.parametrize("pattern", ["first_completed", "timeout", "shield", "cancelled_wait"])
def test_confirms_no_outcome_that_combinator_has_left_unread(pattern: str) -> None:
    async def script(cluster: ScriptedCluster) -> None:
        future = cluster.gateway.submit(b"order")
        asyncio.get_running_loop().call_later(0.2, cluster.active.send_acknowledgement, 1, 70)
        with contextlib.suppress(TimeoutError):
            if pattern == "first_completed":
                other = asyncio.create_task(asyncio.sleep(0.1))
                await asyncio.wait([future, other], return_when=asyncio.FIRST_COMPLETED)
            elif pattern == "timeout":
                await asyncio.wait([future], timeout=0.1)
            elif pattern == "shield":
                await asyncio.wait_for(asyncio.shield(future), 0.1)
            else:
                await asyncio.wait_for(asyncio.wait([future, asyncio.Future()]), 0.3)
        await asyncio.sleep(1)
        assert await read_confirmation_after_delivery(cluster) == 0

        await future

        assert await read_confirmation_after_delivery(cluster) == 1

    run_script_in_virtual_time(script)


def test_confirms_no_outcome_that_as_completed_has_not_returned() -> None:
    async def script(cluster: ScriptedCluster) -> None:
        results = asyncio.as_completed([cluster.gateway.submit(b"order") for _ in range(2)])
        cluster.active.send_acknowledgement(1, 70)
        cluster.active.send_acknowledgement(2, 71)
        await next(results)

        assert await read_confirmation_after_delivery(cluster) <= 1

    run_script_in_virtual_time(script)


def test_confirms_while_later_orders_stay_outstanding() -> None:
    async def script(cluster: ScriptedCluster) -> None:
        cluster.gateway.submit(b"order")
        for sequence in range(1, 5):
            cluster.gateway.submit(b"order")
            cluster.active.send_acknowledgement(sequence, 70 + sequence)
            await asyncio.sleep(0.001)

        assert await read_confirmation_after_delivery(cluster) == 3

    run_script_in_virtual_time(script)


def test_confirms_incomplete_basket_if_throttled() -> None:
    async def script(cluster: ScriptedCluster) -> None:
        futures = [cluster.gateway.submit(b"order") for _ in range(2)]
        asyncio.gather(*futures, return_exceptions=True)
        cluster.active.send_acknowledgement(1, 70)
        cluster.active.send_disconnect(messages.THROTTLED_DISCONNECT_CODE)
        cluster.active = await cluster.accept_connection("b1")
        await asyncio.sleep(0.001)
        cluster.active.send_reply(messages.LOGON_ACCEPTED, struct.pack("<qqq", 2, 1, 1))
        await cluster.active.read_request(messages.LOGON)

        frame = await cluster.active.read_request(messages.FRAME)

        assert frame.unpack_fields("qq") == (2, 1)

    run_script_in_virtual_time(script)


@pytest.mark.parametrize("action", ["await", "result", "discard", "keep"])
def test_defers_confirmation_of_unobserved_future(action: str) -> None:
    async def script(cluster: ScriptedCluster) -> None:
        future = cluster.gateway.submit(b"order")
        cluster.active.send_acknowledgement(1, 70)
        await asyncio.sleep(2)
        assert await read_confirmation_after_delivery(cluster) == 0

        if action == "await":
            await future
        elif action == "result":
            future.result()
        elif action == "discard":
            del future
        else:
            await asyncio.sleep(2)

        assert await read_confirmation_after_delivery(cluster) == 1

    run_script_in_virtual_time(script)


def test_reports_no_missed_outcome_after_await_of_resolved_future() -> None:
    on_missed_outcome = mock.Mock()

    async def script(cluster: ScriptedCluster) -> None:
        future = cluster.gateway.submit(b"order")
        cluster.active.send_acknowledgement(1, 70)
        await asyncio.sleep(0.001)
        await future
        future.cancel()

    with mock.patch("test_standby.Gateway", partial(Gateway, on_missed_outcome=on_missed_outcome)):
        run_script_in_virtual_time(script)
    on_missed_outcome.assert_not_called()


def test_raises_on_exit_if_missed_outcome_callback_raised() -> None:
    with pytest.raises(ServiceError, match="callback failed"):
        asyncio.run(acknowledge_cancelled_order(mock.Mock(side_effect=OSError("full"))))


def test_cancelled_logon_leaves_no_task_or_connection() -> None:
    async def cancel_logon() -> None:
        cluster = ScriptedCluster()
        with mock.patch.object(ingress_connector.Connection, "open", cluster.open_connection):
            logon = asyncio.create_task(Gateway(CREDENTIALS).__aenter__())
            connection = await cluster.accept_connection("a1")
            await connection.read_request(messages.LOGON)

            logon.cancel()
            await asyncio.wait([logon])

            assert connection.is_closed.is_set()
            assert asyncio.all_tasks() == {asyncio.current_task()}

    asyncio.run(cancel_logon())
