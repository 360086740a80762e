"""A client confirms the outcomes of its predecessor while its own orders have none."""

import asyncio
import struct
from collections.abc import Awaitable, Callable
from functools import partial
from unittest import mock

import pytest
from test_confirmation import read_confirmation_after_delivery, run_script_in_virtual_time
from test_standby import ScriptedCluster, ScriptedConnection

from bilbrook import Gateway, ServiceError
from bilbrook import gateway_messages as messages
from bilbrook.wire import decode_message

FIRST_OWN_SEQUENCE = 4


async def accept_successor_logon(connection: ScriptedConnection) -> tuple[int, bool]:
    """Announces the outcomes from 1 on, and returns the logon's attempt and isReconnect."""
    request = await connection.read_request(messages.LOGON)
    _, attempt, _, is_reconnect = request.unpack_fields("qqH?")
    connection.send_reply(messages.LOGON_ACCEPTED, struct.pack("<qqq", FIRST_OWN_SEQUENCE, 1, 1))
    return attempt, is_reconnect


def run_successor_script(
    script: Callable[[ScriptedCluster], Awaitable[None]], on_missed_outcome: mock.Mock
) -> None:
    with (
        mock.patch.object(ScriptedConnection, "accept_logon", accept_successor_logon),
        mock.patch("test_standby.Gateway", partial(Gateway, on_missed_outcome=on_missed_outcome)),
    ):
        run_script_in_virtual_time(script)


def test_confirms_outcomes_of_predecessor_if_throttled_message_is_lost() -> None:
    on_missed_outcome = mock.Mock()

    async def script(cluster: ScriptedCluster) -> None:
        cluster.gateway.submit(b"order")
        cluster.active.send_acknowledgement(1, 71)
        cluster.active.send_acknowledgement(2, 72)
        cluster.active.raise_error(ConnectionResetError())
        cluster.active = await cluster.accept_connection("b1")
        await asyncio.sleep(0.001)
        await cluster.active.accept_logon()

        frame = await cluster.active.read_request(messages.FRAME)

        assert on_missed_outcome.call_count == 2
        assert frame.unpack_fields("qq") == (FIRST_OWN_SEQUENCE, 2)

    run_successor_script(script, on_missed_outcome)


def test_confirms_no_own_outcome_of_incomplete_basket_with_those_of_predecessor() -> None:
    async def script(cluster: ScriptedCluster) -> None:
        futures = [cluster.gateway.submit(b"order") for _ in range(2)]
        asyncio.gather(*(asyncio.shield(future) for future in futures), return_exceptions=True)
        blocks = (
            struct.pack("<HHiqqqiH", 0, 0, 1, sequence, 0, 70 + sequence, 1000, 0)
            for sequence in range(1, FIRST_OWN_SEQUENCE + 1)
        )
        cluster.active.send_reply(messages.OUTCOMES, data=b"".join(blocks))

        assert await read_confirmation_after_delivery(cluster) == FIRST_OWN_SEQUENCE - 1

    run_successor_script(script, mock.Mock())


def test_confirms_no_outcome_of_predecessor_if_callback_raises() -> None:
    confirmed_sequences = set()

    def record_confirmation(framed_message: bytes) -> None:
        frame = decode_message(messages.SCHEMA_ID, framed_message[4:], messages.SCHEMA_VERSION)
        confirmed_sequences.add(frame.unpack_fields("qq")[1])

    async def script(cluster: ScriptedCluster) -> None:
        with mock.patch.object(cluster.active, "send", record_confirmation):
            cluster.gateway.submit(b"order").add_done_callback(asyncio.Future.exception)
            cluster.gateway.flush()
            cluster.active.send_acknowledgement(1, 71)
            await asyncio.sleep(0.1)

    with pytest.raises(ServiceError, match="callback failed"):
        run_successor_script(script, mock.Mock(side_effect=OSError("full")))
    assert confirmed_sequences == {0}
