"""The gateway confirms as late as the service allows, or when it is told to."""

import asyncio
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
# What the service charges for a block with one acknowledgement.
BLOCK_BYTES = 54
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


def send_status(
    connection: ScriptedConnection, allowance_bytes: int = 0, sequence_limit: int = 2**63 - 1
) -> None:
    block = struct.pack("<qiiiB20xqi", 0, 20_000_000, 0, 150, 1, sequence_limit, allowance_bytes)
    connection.send_reply(messages.STATUS, block)


def run_script_in_virtual_time(
    script: Callable[[ScriptedCluster], Awaitable[None]], **gateway_options: object
) -> None:
    async def run_with_cluster() -> None:
        async with start_cluster() as cluster:
            await script(cluster)

    with mock.patch("test_standby.Gateway", partial(Gateway, **gateway_options)):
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


@pytest.mark.parametrize("iteration_count", range(12))
@pytest.mark.parametrize("pattern", ["flat", "nested", "wait_for", "shield"])
def test_reports_each_outcome_once_if_awaiting_task_is_cancelled(
    pattern: str, iteration_count: int
) -> None:
    """The first outcome arrives after 2 iterations, and the second after 5."""
    received = []

    async def await_outcomes(futures: list[asyncio.Future]) -> None:
        members = map(asyncio.gather, futures) if pattern == "nested" else futures
        basket = asyncio.gather(*members)
        if pattern == "wait_for":
            basket = asyncio.wait_for(basket, 1)
        await (asyncio.shield(basket) if pattern == "shield" else basket)

    async def script(cluster: ScriptedCluster) -> None:
        futures = [cluster.gateway.submit(b"order") for _ in range(2)]
        task = asyncio.create_task(await_outcomes(futures))
        await asyncio.sleep(0.001)
        for index in range(12):
            if index in (2, 5):
                cluster.active.send_acknowledgement(index // 2, 70 + index)
            if index == iteration_count:
                task.cancel()
            await asyncio.sleep(0)
        await asyncio.wait([task])

    run_script_in_virtual_time(script, on_outcome=received.append)
    assert received == [Acknowledgement(1, 72, 1000), Acknowledgement(2, 75, 1000)]


def test_logs_on_as_new_client_when_entered_again() -> None:
    on_missed_outcome = mock.Mock()

    async def script(cluster: ScriptedCluster) -> None:
        cluster.gateway.submit(b"order").add_done_callback(asyncio.Future.exception)
        cluster.active.send_acknowledgement(1, 70)
        await cluster.active.is_closed.wait()
        with pytest.raises(ServiceError):
            await cluster.gateway.__aexit__()

        logon = asyncio.create_task(cluster.gateway.__aenter__())
        connection = await cluster.accept_connection("a1")
        await connection.read_request(messages.LOGON)
        connection.send_reply(messages.LOGON_ACCEPTED, struct.pack("<qqq22x", 2, 1, 1))
        connection.send_acknowledgement(1, 70)
        await logon

    on_outcome = mock.Mock(side_effect=[OSError("full"), None])
    run_script_in_virtual_time(script, on_outcome=on_outcome, on_missed_outcome=on_missed_outcome)
    on_missed_outcome.assert_called_once_with(Acknowledgement(1, 70, 1000))


async def read_confirmation_after_delivery(cluster: ScriptedCluster) -> int:
    for _ in range(ITERATION_COUNT):
        read_confirmed_sequence(cluster.gateway, cluster.active)
        await asyncio.sleep(0)
    return read_confirmed_sequence(cluster.gateway, cluster.active)


@pytest.mark.parametrize("is_in_pending_gather", [False, True])
@pytest.mark.parametrize(
    "wrap_future",
    [
        asyncio.ensure_future,
        asyncio.gather,
        asyncio.shield,
        lambda future: asyncio.create_task(asyncio.wait([future])),
        lambda future: asyncio.create_task(asyncio.wait_for(future, 60)),
    ],
)
def test_confirms_no_unread_outcome_within_allowance(
    wrap_future: Callable[[asyncio.Future], asyncio.Future], is_in_pending_gather: bool
) -> None:
    async def script(cluster: ScriptedCluster) -> None:
        send_status(cluster.active, allowance_bytes=BLOCK_BYTES)
        wrapper = wrap_future(cluster.gateway.submit(b"order"))
        if is_in_pending_gather:
            wrapper = asyncio.gather(wrapper, asyncio.sleep(20))
        cluster.active.send_acknowledgement(1, 70)
        await asyncio.sleep(12)

        assert await read_confirmation_after_delivery(cluster) == 0
        await wrapper

    run_script_in_virtual_time(script)


def test_confirms_only_oldest_outcomes_beyond_allowance() -> None:
    async def script(cluster: ScriptedCluster) -> None:
        send_status(cluster.active, allowance_bytes=3 * BLOCK_BYTES)
        for sequence in range(1, 6):
            assert type(cluster.gateway.submit(b"order")) is asyncio.Future
            cluster.active.send_acknowledgement(sequence, 70 + sequence)
        assert await read_confirmation_after_delivery(cluster) == 2

        send_status(cluster.active, allowance_bytes=0)

        assert await read_confirmation_after_delivery(cluster) == 5

    run_script_in_virtual_time(script)


def test_confirms_only_explicitly_after_first_call() -> None:
    async def script(cluster: ScriptedCluster) -> None:
        cluster.gateway.confirm_outcomes(0)
        for sequence in range(1, 4):
            cluster.gateway.submit(b"order")
            cluster.active.send_acknowledgement(sequence, 70 + sequence)
        assert await read_confirmation_after_delivery(cluster) == 0

        cluster.gateway.confirm_outcomes(2)
        cluster.gateway.confirm_outcomes(1)
        with pytest.raises(ValueError, match=r"must be in \[0, 4\)"):
            cluster.gateway.confirm_outcomes(4)

        assert await read_confirmation_after_delivery(cluster) == 2

    run_script_in_virtual_time(script)


def test_takes_no_order_at_sequence_limit() -> None:
    async def script(cluster: ScriptedCluster) -> None:
        for sequence_limit in (2, 3):
            send_status(cluster.active, sequence_limit=sequence_limit)
            await asyncio.sleep(0.001)
            cluster.gateway.submit(b"order").cancel()
            with pytest.raises(asyncio.QueueFull, match="too many unconfirmed outcomes"):
                cluster.gateway.submit(b"order")

    run_script_in_virtual_time(script)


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
