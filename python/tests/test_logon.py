"""Logons that overlap with submissions or with each other, against scripted ingresses."""

import asyncio
import struct
from unittest import mock

import pytest
from test_standby import TEST_TIMEOUT_S, UNAVAILABLE, ScriptedCluster, run_script

from bilbrook import Acknowledgement, Gateway, ServiceError, ingress_connector
from bilbrook import gateway_messages as messages
from bilbrook.credentials import Endpoint


def encode_acceptance(next_sequence: int, first_unconfirmed_sequence: int) -> bytes:
    return struct.pack("<qqq22x", next_sequence, first_unconfirmed_sequence, 1)


def test_submit_raises_until_logon_and_does_not_delay_entry() -> None:
    endpoints = [Endpoint(node="a", host="a1", port=1)]
    gateway = Gateway(mock.Mock(firm="acme", token="t0", gateway_ids=[0], ingresses=endpoints))

    async def enter_gateway() -> None:
        cluster = ScriptedCluster()
        with mock.patch.object(ingress_connector.Connection, "open", cluster.open_connection):
            entry = asyncio.create_task(gateway.__aenter__())
            connection = await cluster.accept_connection("a1")
            await connection.read_request(messages.LOGON)
            with pytest.raises(ServiceError, match="has not logged on"):
                gateway.submit(b"early")
            connection.send_reply(messages.LOGON_ACCEPTED, encode_acceptance(2, 1))
            await connection.read_request(messages.FRAME)
            outcome = gateway.submit(b"order")

            connection.send_acknowledgement(1, 69)
            await entry

            connection.send_acknowledgement(2, 70)
            assert await outcome == Acknowledgement(2, 70, 1000)
            await gateway.__aexit__()

    for _ in range(2):
        asyncio.run(asyncio.wait_for(enter_gateway(), TEST_TIMEOUT_S))


def test_ignores_acceptance_of_abandoned_logon_behind_earlier_heartbeat() -> None:
    async def script(cluster: ScriptedCluster) -> None:
        cluster.refusing_hosts = {"a2", "c1"}
        standby = await cluster.accept_standby("b1")
        cluster.active.send_server_status(is_draining=True)
        await standby.read_request(messages.LOGON)
        standby.report_silence()
        await standby.read_request(messages.STANDBY)
        outcome = cluster.gateway.submit(b"first")
        await cluster.active.read_order()
        cluster.active.send_acknowledgement(1, 69)
        await outcome

        standby.send_reply(messages.STANDBY_ACCEPTED, struct.pack("<q", 7))
        await standby.read_request(messages.LOGON)
        standby.send_reply(messages.LOGON_ACCEPTED, encode_acceptance(1, 1))
        standby.send_disconnect(UNAVAILABLE, messages.SESSION_CLOSED)
        standby.send_reply(messages.STANDBY_ACCEPTED, struct.pack("<q", 8))
        standby.send_reply(messages.LOGON_ACCEPTED, encode_acceptance(2, 2))

        assert (await standby.read_request(messages.FRAME)).unpack_fields("q") == (2,)

    run_script(script)


def test_logs_on_again_if_outcomes_overtake_acceptance() -> None:
    async def script(cluster: ScriptedCluster) -> None:
        standby = await cluster.accept_standby("b1")
        cluster.active.send_server_status(is_draining=True)
        await standby.read_request(messages.LOGON)
        outcome = cluster.gateway.submit(b"first")
        await cluster.active.read_order()
        cluster.active.send_acknowledgement(1, 69)
        await outcome

        standby.send_reply(messages.LOGON_ACCEPTED, encode_acceptance(1, 1))

        await standby.is_closed.wait()
        cluster.gateway.submit(b"second").cancel()

    run_script(script)
