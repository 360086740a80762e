"""A client receives the outcomes of its predecessors, from the session and from the log."""

import asyncio
import contextlib
import struct
from collections.abc import Awaitable, Callable
from unittest import mock

import pytest
from test_confirmation import CREDENTIALS, send_status
from test_standby import ScriptedCluster, ScriptedConnection
from test_timeouts import VirtualTimeSelector

from bilbrook import Gateway, OutcomesExpiredError, ServiceError, ingress_connector
from bilbrook import gateway_messages as messages

FIRST_UNCONFIRMED_SEQUENCE = 8
FIRST_OWN_SEQUENCE = 9


def enter_gateway(script: Callable[[ScriptedCluster], Awaitable[None]], **options: object) -> None:
    """Enters a gateway and submits an order, while `script` acts as the ingress."""

    async def run_client() -> None:
        cluster = ScriptedCluster()
        with mock.patch.object(ingress_connector.Connection, "open", cluster.open_connection):
            ingress = asyncio.create_task(script(cluster))
            try:
                async with Gateway(CREDENTIALS, **options) as gateway:
                    gateway.submit(b"order").cancel()
            finally:
                await asyncio.wait_for(ingress, 10)

    VirtualTimeSelector().run_coroutine(run_client())


async def accept_logon(cluster: ScriptedCluster) -> ScriptedConnection:
    connection = await cluster.accept_connection("a1")
    await connection.read_request(messages.LOGON)
    block = struct.pack("<qqq22x", FIRST_OWN_SEQUENCE, FIRST_UNCONFIRMED_SEQUENCE, 1)
    connection.send_reply(messages.LOGON_ACCEPTED, block)
    connection.send_acknowledgement(FIRST_UNCONFIRMED_SEQUENCE, 70)
    return connection


async def read_requested_range(connection: ScriptedConnection) -> tuple[int, int]:
    while (request := await connection._requests.get()).template_id != messages.OUTCOME_REQUEST:
        pass
    return request.unpack_fields("qq")


def send_stored_refusals(connection: ScriptedConnection, first: int, sequences: range) -> None:
    block = struct.pack("<HHiqqqi", 0, 1, len(sequences), sequences.start, 0, 0, 0)
    connection.send_reply(
        messages.STORED_OUTCOMES, struct.pack("<q", first), block if sequences else b""
    )


def test_delivers_stored_outcomes_first_and_once_across_reconnection() -> None:
    received = []

    async def script(cluster: ScriptedCluster) -> None:
        connection = await accept_logon(cluster)
        for sequences in (range(0), range(1, 5)):
            assert await read_requested_range(connection) == (3, 8)
            await asyncio.sleep(20)
            send_stored_refusals(connection, 3, sequences)
        connection.raise_error(ConnectionResetError())
        connection = await accept_logon(cluster)
        assert await read_requested_range(connection) == (5, 8)
        send_stored_refusals(connection, 5, range(5, 8))

    enter_gateway(script, outcomes_from=3, on_outcome=received.append)
    assert [outcome.gateway_sequence for outcome in received] == [3, 4, 5, 6, 7, 8]


async def report_expiry(cluster: ScriptedCluster) -> None:
    send_stored_refusals(await accept_logon(cluster), 6, range(6, 8))


def test_raises_for_expired_outcomes() -> None:
    with pytest.raises(OutcomesExpiredError, match="orders 2 to 5"):
        enter_gateway(report_expiry, outcomes_from=2)


def test_continues_after_expired_outcomes_with_callback() -> None:
    events = []
    enter_gateway(
        report_expiry,
        outcomes_from=2,
        on_outcome=lambda outcome: events.append(outcome.gateway_sequence),
        on_outcomes_expired=events.append,
    )
    assert events == [range(2, 6), 6, 7, 8]


def test_rejects_outcomes_from_beyond_next_order() -> None:
    with pytest.raises(ServiceError, match="outcomes_from is 10, but the next order is 9"):
        enter_gateway(accept_logon, outcomes_from=10)


def test_times_out_without_stored_outcomes() -> None:
    with pytest.raises(TimeoutError, match="no outcome of an earlier client within 1 s"):
        enter_gateway(accept_logon, outcomes_from=1, logon_timeout_s=1)


def test_can_submit_once_entered_although_predecessor_exhausted_quota() -> None:
    async def script(cluster: ScriptedCluster) -> None:
        connection = await accept_logon(cluster)
        send_status(connection, sequence_limit=FIRST_OWN_SEQUENCE)
        while (await connection.read_request(messages.FRAME)).unpack_fields("qq") != (9, 8):
            pass
        send_status(connection, sequence_limit=FIRST_OWN_SEQUENCE + 1)

    enter_gateway(script)


@pytest.mark.parametrize("callback_name", ["on_outcome", "on_missed_outcome"])
def test_confirms_no_outcome_whose_callback_raises(callback_name: str) -> None:
    confirmed_sequences = set()

    async def script(cluster: ScriptedCluster) -> None:
        connection = await cluster.accept_connection("a1")
        await connection.read_request(messages.LOGON)
        connection.send_reply(messages.LOGON_ACCEPTED, struct.pack("<qqq22x", 2, 1, 1))
        await asyncio.sleep(0.01)
        connection.send_acknowledgement(1, 70)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(1):
                while frame := await connection.read_request(messages.FRAME):
                    confirmed_sequences.add(frame.unpack_fields("qq")[1])

    with pytest.raises(ServiceError, match=r"callback failed: OSError\('full'\)"):
        enter_gateway(script, **{callback_name: mock.Mock(side_effect=OSError("full"))})
    assert confirmed_sequences == {0}


def test_resends_order_whose_outcome_arrives_with_reconnection() -> None:
    """The previous ingress can deliver an order after the leader has answered the next logon."""

    async def read_first_frame_with_orders(connection: ScriptedConnection) -> tuple[int, int]:
        while True:
            first, count = (await connection.read_request(messages.FRAME)).unpack_fields("q68xH")
            if count:
                return first, count

    async def run_client() -> None:
        cluster = ScriptedCluster()
        with mock.patch.object(ingress_connector.Connection, "open", cluster.open_connection):
            logon = asyncio.create_task(accept_logon(cluster))
            async with Gateway(CREDENTIALS) as gateway:
                first_outcome = gateway.submit(b"first")
                connection = await logon
                await read_first_frame_with_orders(connection)
                connection.raise_error(ConnectionResetError())
                connection = await accept_logon(cluster)
                connection.send_acknowledgement(FIRST_OWN_SEQUENCE, 71)
                await first_outcome

                gateway.submit(b"second").cancel()
                gateway.flush()

                assert await read_first_frame_with_orders(connection) == (FIRST_OWN_SEQUENCE, 1)
                assert await read_first_frame_with_orders(connection) == (FIRST_OWN_SEQUENCE + 1, 1)

    VirtualTimeSelector().run_coroutine(asyncio.wait_for(run_client(), 10))
