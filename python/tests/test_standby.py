"""The gateway's standby connection, against scripted ingresses without sockets."""

import asyncio
import contextlib
import struct
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable
from unittest import mock

import pytest
from test_timeouts import VirtualTimeSelector

from bilbrook import Acknowledgement, Gateway, ServiceError, ingress_connector
from bilbrook import gateway_messages as messages
from bilbrook.credentials import Endpoint
from bilbrook.wire import CONNECT_TIMEOUT_S, Message, decode_message, encode_text

TEST_TIMEOUT_S = 60
UNAVAILABLE, FENCED, EVICTED = 5, 4, 8


class ScriptedConnection:
    """Replaces `Connection`. It never times out, so a failure is always explicit."""

    def __init__(self, requests: asyncio.Queue[Message] | None = None) -> None:
        self.is_closed = asyncio.Event()
        self._has_had_session = False
        self._is_session_open = False
        self._is_authenticated = False
        self.report_silence: Callable[[], None]
        self._requests = requests or asyncio.Queue[Message]()
        self._replies: asyncio.Queue[Message | Exception] = asyncio.Queue()

    def send(self, framed_message: bytes) -> None:
        self._requests.put_nowait(
            decode_message(messages.SCHEMA_ID, framed_message[4:], messages.SCHEMA_VERSION)
        )

    async def receive(
        self, _timeout_s: float, _version: int, on_silence: Callable[[], None]
    ) -> Message:
        self.report_silence = on_silence
        if isinstance(reply := await self._replies.get(), Exception):
            raise reply
        return reply

    def peek_message(self, _template_id: int, _version: int) -> None:
        """The scripts never block the event loop."""

    def close(self) -> None:
        self.is_closed.set()

    def send_reply(self, template_id: int, block: bytes = b"", data: bytes = b"") -> None:
        self._replies.put_nowait(Message(template_id, block, data, 0))

    def send_server_status(self, *, is_draining: bool = False) -> None:
        self._is_authenticated = True
        block = struct.pack("<qqq?", 1, 1, int(time.monotonic() * 1e9), is_draining)
        self.send_reply(messages.SERVER_STATUS, block)

    def send_disconnect(self, code: int, template_id: int = messages.DISCONNECT) -> None:
        self._is_session_open = False
        self.send_reply(template_id, bytes([code]), encode_text(f"code {code}"))

    def send_acknowledgement(self, gateway_sequence: int, sequence: int) -> None:
        block = struct.pack("<HHiqqqiH", 0, 0, 1, gateway_sequence, 0, sequence, 1000, 0)
        self.send_reply(messages.OUTCOMES, data=block)

    def raise_error(self, error: Exception) -> None:
        self._replies.put_nowait(error)

    async def read_request(self, expected_template_id: int) -> Message:
        while (request := await self._requests.get()).template_id != expected_template_id:
            if request.template_id == messages.STANDBY and not self._is_authenticated:
                self.send_server_status()
            else:
                assert request.template_id == messages.FRAME and self._has_had_session
        return request

    async def read_order(self) -> tuple[int, int, bytes]:
        """Returns the gateway sequence, stamp and payload of the next frame with one order."""
        while not (frame := await self.read_request(messages.FRAME)).data:
            pass
        gateway_sequence, _, base_time_ns = frame.unpack_fields("qqq")
        (time_offset_ns,) = struct.unpack_from("<i", frame.data)
        return gateway_sequence, base_time_ns + time_offset_ns, frame.data[6:]

    async def accept_logon(self) -> tuple[int, bool]:
        """Returns the logon's attempt and isReconnect."""
        _, attempt, _, is_reconnect = (await self.read_request(messages.LOGON)).unpack_fields(
            "qqH?"
        )
        self.send_reply(messages.LOGON_ACCEPTED, struct.pack("<qqq22x", 1, 1, 1))
        self._has_had_session = self._is_session_open = True
        return attempt, is_reconnect

    async def accept_standby(self) -> bool:
        """Returns the request's isPreferred."""
        request = await self.read_request(messages.STANDBY)
        if self._is_session_open:
            self.send_disconnect(UNAVAILABLE, messages.SESSION_CLOSED)
        self.send_reply(messages.STANDBY_ACCEPTED, struct.pack("<q", 7))
        self.send_server_status()
        while not self._replies.empty():
            await asyncio.sleep(0)
        return request.unpack_fields("H??")[2]


class ScriptedCluster:
    """Two workers on node a, and one on each of b and c; the gateway is logged on at a1."""

    gateway: Gateway
    active: ScriptedConnection

    def __init__(self) -> None:
        self._connections: dict[str, asyncio.Queue] = defaultdict(asyncio.Queue)
        self.renewals: asyncio.Queue[Message] = asyncio.Queue()
        self.refusing_hosts: set[str] = set()
        self.silent_hosts: set[str] = set()

    async def open_connection(
        self, _schema_id: int, host: str, _port: int, tls: object, *_: object
    ) -> ScriptedConnection:
        if tls is None:
            return ScriptedConnection(self.renewals)
        if host in self.refusing_hosts:
            raise ConnectionRefusedError
        if host in self.silent_hosts:
            await asyncio.sleep(CONNECT_TIMEOUT_S)
            raise TimeoutError
        connection = ScriptedConnection()
        self._connections[host].put_nowait(connection)
        return connection

    async def accept_connection(self, host: str) -> ScriptedConnection:
        return await self._connections[host].get()

    async def accept_standby(self, host: str) -> ScriptedConnection:
        connection = await self.accept_connection(host)
        assert await connection.accept_standby() == (host == "a1")
        return connection


@contextlib.asynccontextmanager
async def start_cluster() -> AsyncIterator[ScriptedCluster]:
    cluster = ScriptedCluster()
    hosts = ["a1", "a2", "b1", "c1"]
    endpoints = [Endpoint(node=host[0], host=host, port=1) for host in hosts]
    credentials = mock.Mock(firm="acme", token="t0", gateway_ids=[0], ingresses=endpoints)

    async def accept_first_logon() -> None:
        cluster.active = await cluster.accept_connection("a1")
        assert await cluster.active.accept_logon() == (1, False)

    with mock.patch.object(ingress_connector.Connection, "open", cluster.open_connection):
        first_logon = asyncio.create_task(accept_first_logon())
        async with Gateway(credentials) as cluster.gateway:
            await first_logon
            yield cluster


def run_script(script: Callable[[ScriptedCluster], Awaitable[None]]) -> None:
    async def run_with_cluster() -> None:
        async with asyncio.timeout(TEST_TIMEOUT_S), start_cluster() as cluster:
            await script(cluster)

    asyncio.run(run_with_cluster())


@pytest.mark.parametrize("error", [EOFError(), TimeoutError()])
def test_resends_on_standby_connection_after_failure(error: Exception) -> None:
    async def script(cluster: ScriptedCluster) -> None:
        standby = await cluster.accept_standby("b1")
        outcome = cluster.gateway.submit(b"order")
        expected_order = await cluster.active.read_order()

        cluster.active.raise_error(error)

        assert await standby.accept_logon() == (2, True)
        assert await standby.read_order() == expected_order
        standby.send_acknowledgement(1, 70)
        assert await outcome == Acknowledgement(1, 70, 1000)

    run_script(script)


def test_planned_move_resends_no_order() -> None:
    async def script(cluster: ScriptedCluster) -> None:
        standby = await cluster.accept_standby("b1")
        cluster.active.send_server_status(is_draining=True)
        await standby.read_request(messages.LOGON)
        outcome = cluster.gateway.submit(b"before")
        assert (await cluster.active.read_order())[0] == 1

        standby.send_reply(messages.LOGON_ACCEPTED, struct.pack("<qqq21x?", 1, 1, 1, True))

        first_frame = await standby.read_request(messages.FRAME)
        assert (first_frame.unpack_fields("q"), first_frame.data) == ((2,), b"")
        standby.send_acknowledgement(1, 70)
        assert await outcome == Acknowledgement(1, 70, 1000)

    run_script(script)


def test_renews_lease_without_tls_while_it_has_no_session() -> None:
    async def script(cluster: ScriptedCluster) -> None:
        standby = await cluster.accept_standby("b1")
        cluster.active.raise_error(EOFError())
        await standby.read_request(messages.LOGON)
        standby.send_reply(messages.LOGON_ACCEPTED, struct.pack("<qqq20x?x", 1, 1, 1, True))
        await standby.read_request(messages.FRAME)

        standby.raise_error(EOFError())

        numbers = [(await cluster.renewals.get()).unpack_fields("Hqq")[2] for _ in range(6)]
        assert numbers == [1, 1, 1, 2, 2, 2]

    run_script(script)


def test_has_new_standby_when_entered_again_on_another_event_loop() -> None:
    endpoints = [Endpoint(node=host[0], host=host, port=1) for host in ["a1", "b1"]]
    gateway = Gateway(mock.Mock(firm="acme", token="t0", gateway_ids=[0], ingresses=endpoints))

    async def enter_and_fail_over(is_active_failed: bool) -> None:
        cluster = ScriptedCluster()
        with mock.patch.object(ingress_connector.Connection, "open", cluster.open_connection):
            logon = asyncio.create_task(gateway.__aenter__())
            active = await cluster.accept_connection("a1")
            await active.accept_logon()
            await logon
            standby = await cluster.accept_standby("b1")
            if is_active_failed:
                active.raise_error(EOFError())
                await standby.accept_logon()
                outcome = gateway.submit(b"order")
                await standby.read_order()
                standby.send_acknowledgement(1, 70)
                assert await outcome == Acknowledgement(1, 70, 1000)
            await gateway.__aexit__()

    for is_active_failed in (False, True):
        script = enter_and_fail_over(is_active_failed)
        VirtualTimeSelector().run_coroutine(asyncio.wait_for(script, TEST_TIMEOUT_S))


def test_trades_on_old_connection_until_move_is_accepted() -> None:
    async def script(cluster: ScriptedCluster) -> None:
        standby = await cluster.accept_standby("b1")
        cluster.active.send_server_status(is_draining=True)
        await standby.read_request(messages.LOGON)

        outcome = cluster.gateway.submit(b"order")
        expected_order = await cluster.active.read_order()
        standby.send_reply(messages.LOGON_ACCEPTED, struct.pack("<qqq22x", 1, 1, 1))

        assert await standby.read_order() == expected_order
        await cluster.active.read_request(messages.STANDBY)
        cluster.active.send_acknowledgement(1, 69)
        standby.send_acknowledgement(1, 70)
        assert await outcome == Acknowledgement(1, 70, 1000)

    run_script(script)


@pytest.mark.parametrize("is_closed_first", [False, True])
def test_fails_back_on_old_connection_after_move(is_closed_first: bool) -> None:
    async def script(cluster: ScriptedCluster) -> None:
        standby = await cluster.accept_standby("b1")
        cluster.active.send_server_status(is_draining=True)
        if is_closed_first:
            cluster.active.send_disconnect(UNAVAILABLE, messages.SESSION_CLOSED)
        await standby.accept_logon()
        await cluster.active.accept_standby()

        standby.raise_error(EOFError())

        assert await cluster.active.accept_logon() == (3, True)

    run_script(script)


def test_moves_once_standby_is_accepted_and_skips_unavailable_node() -> None:
    async def script(cluster: ScriptedCluster) -> None:
        cluster.active.send_server_status(is_draining=True)
        (await cluster.accept_connection("b1")).send_disconnect(UNAVAILABLE)

        standby = await cluster.accept_standby("c1")

        assert await standby.accept_logon() == (2, True)

    run_script(script)


def test_returns_to_preferred_worker_from_third_node() -> None:
    async def script(cluster: ScriptedCluster) -> None:
        second = await cluster.accept_standby("b1")
        cluster.active.raise_error(EOFError())
        await second.accept_logon()
        (await cluster.accept_connection("a1")).raise_error(EOFError())
        third = await cluster.accept_standby("c1")

        preferred = await cluster.accept_standby("a1")
        preferred.send_reply(messages.MOVE)

        assert await preferred.accept_logon() == (3, True)
        await second.read_request(messages.STANDBY)
        await third.is_closed.wait()

    run_script(script)


def test_keeps_standby_while_preferred_worker_is_retried() -> None:
    async def script(cluster: ScriptedCluster) -> None:
        second = await cluster.accept_standby("b1")
        cluster.active.raise_error(EOFError())
        await second.accept_logon()
        (await cluster.accept_connection("a1")).raise_error(EOFError())
        third = await cluster.accept_standby("c1")
        await cluster.accept_connection("a1")
        assert not third.is_closed.is_set()

        second.send_server_status(is_draining=True)

        assert await third.accept_logon() == (3, True)

    run_script(script)


@pytest.mark.parametrize("outage_s", [1, 7, 12])
def test_logs_on_within_half_a_lease_while_other_nodes_are_silent(outage_s: int) -> None:
    async def log_on_after_outage() -> None:
        async with start_cluster() as cluster:
            cluster.refusing_hosts, cluster.silent_hosts = {"a1", "a2"}, {"b1", "c1"}
            cluster.active.raise_error(EOFError())
            await asyncio.sleep(outage_s)

            cluster.refusing_hosts = {"a2"}

            async with asyncio.timeout(0.5):
                assert await (await cluster.accept_connection("a1")).accept_logon() == (2, True)

    VirtualTimeSelector().run_coroutine(log_on_after_outage())


def test_stays_at_worker_after_eviction() -> None:
    async def script(cluster: ScriptedCluster) -> None:
        standby = await cluster.accept_standby("b1")

        cluster.active.send_disconnect(EVICTED, messages.SESSION_CLOSED)

        assert await cluster.active.accept_logon() == (2, True)
        assert not standby.is_closed.is_set()

    run_script(script)


def test_closes_both_connections_when_fenced() -> None:
    async def script(cluster: ScriptedCluster) -> None:
        standby = await cluster.accept_standby("b1")
        outcome = cluster.gateway.submit(b"order")

        cluster.active.send_disconnect(FENCED)

        with pytest.raises(ServiceError, match=f"code {FENCED}"):
            await outcome
        assert cluster.active.is_closed.is_set() and standby.is_closed.is_set()

    run_script(script)


def test_rejects_outcome_that_skips_an_order() -> None:
    async def script(cluster: ScriptedCluster) -> None:
        outcomes = [cluster.gateway.submit(b"order") for _ in range(2)]

        cluster.active.send_acknowledgement(2, 70)

        for outcome in outcomes:
            with pytest.raises(ServiceError, match="outcomes continue at order 2, expected 1"):
                await outcome

    run_script(script)


def test_fails_outstanding_orders_when_epoch_changes() -> None:
    async def script(cluster: ScriptedCluster) -> None:
        standby = await cluster.accept_standby("b1")
        outcome = cluster.gateway.submit(b"order")
        cluster.active.raise_error(EOFError())
        await standby.read_request(messages.LOGON)
        standby.send_reply(messages.LOGON_ACCEPTED, struct.pack("<qqq22x", 1, 1, 2))

        with pytest.raises(ServiceError, match="restored"):
            await outcome

    run_script(script)


def test_flush_sends_without_event_loop() -> None:
    async def script(cluster: ScriptedCluster) -> None:
        await cluster.active.read_request(messages.FRAME)
        with mock.patch.object(cluster.active, "send") as send:
            with mock.patch("time.monotonic_ns", return_value=0):
                cluster.gateway.submit(b"order").cancel()
            send.assert_not_called()
            cluster.gateway.flush()
            assert send.call_args.args[0].endswith(b"order")

    run_script(script)


def test_selects_no_standby_on_node_of_session() -> None:
    async def script(cluster: ScriptedCluster) -> None:
        cluster.refusing_hosts = {"a1", "b1", "c1"}
        cluster.active.raise_error(EOFError())
        active = await cluster.accept_connection("a2")
        await active.accept_logon()
        cluster.refusing_hosts = {"c1"}
        standby = await cluster.accept_standby("b1")

        active.raise_error(TimeoutError())

        await standby.read_request(messages.LOGON)

    run_script(script)


def test_leaves_silent_ingress_and_keeps_its_connection() -> None:
    async def script(cluster: ScriptedCluster) -> None:
        standby = await cluster.accept_standby("b1")

        cluster.active.report_silence()

        assert await standby.accept_logon() == (2, True)
        assert await cluster.active.accept_standby()

    run_script(script)


@pytest.mark.parametrize("is_received", [False, True])
def test_leaves_ingress_that_receives_no_orders(is_received: bool) -> None:
    async def submit_for_two_seconds() -> None:
        async with start_cluster() as cluster:
            standby = await cluster.accept_standby("b1")
            for count in range(40):
                cluster.gateway.submit(b"order").cancel()
                unreceived_sequence = 1 + count * is_received
                block = struct.pack("<qiiiBq12xqi", 0, 10**7, 0, 150, 1, unreceived_sequence, 99, 0)
                cluster.active.send_reply(messages.STATUS, block)
                cluster.active.send_server_status()
                await asyncio.sleep(0.05)

            assert standby._requests.empty() == is_received

    VirtualTimeSelector().run_coroutine(submit_for_two_seconds())


def test_finds_ingress_that_has_moved() -> None:
    async def script(cluster: ScriptedCluster) -> None:
        cluster.refusing_hosts = {"a1", "a2", "b1", "c1"}
        cluster.active.send_reply(messages.ENDPOINTS, data=encode_text("b zone b9 1"))
        cluster.active.raise_error(EOFError())

        assert await (await cluster.accept_connection("b9")).accept_logon() == (2, True)

    run_script(script)


@pytest.mark.parametrize(
    ("delays_s", "expected_host", "standby_host"),
    [({"a1": 5}, "b1", "a1"), ({"a1": 3, "b1": 3}, "a1", "b1"), ({}, "a1", "b1")],
)
def test_logs_on_at_first_node_that_answers_within_short_timeout(
    delays_s: dict[str, int], expected_host: str, standby_host: str
) -> None:
    cluster = ScriptedCluster()
    endpoints = [Endpoint(host[0], host, 1) for host in ["a1", "a2", "b1"]]
    credentials = mock.Mock(firm="acme", token="t0", gateway_ids=[0], ingresses=endpoints)

    async def open_connection(schema_id: int, host: str, *arguments: object) -> ScriptedConnection:
        await asyncio.sleep(delays_s.pop(host, 0))
        return await cluster.open_connection(schema_id, host, *arguments)

    async def accept_logon() -> None:
        assert await (await cluster.accept_connection(expected_host)).accept_logon() == (1, False)

    async def log_on() -> None:
        logon = asyncio.create_task(accept_logon())
        async with Gateway(credentials, logon_timeout_s=4), asyncio.timeout(4):
            await logon
            await cluster.accept_standby(standby_host)

    with mock.patch.object(ingress_connector.Connection, "open", open_connection):
        VirtualTimeSelector().run_coroutine(log_on())


def test_logs_on_without_logon_timeout() -> None:
    cluster = ScriptedCluster()
    endpoints = [Endpoint("a", "a1", 1)]
    credentials = mock.Mock(firm="acme", token="t0", gateway_ids=[0], ingresses=endpoints)

    async def accept_logon() -> None:
        await (await cluster.accept_connection("a1")).accept_logon()

    async def log_on() -> None:
        logon = asyncio.create_task(accept_logon())
        async with Gateway(credentials, logon_timeout_s=None):
            await logon

    with mock.patch.object(ingress_connector.Connection, "open", cluster.open_connection):
        VirtualTimeSelector().run_coroutine(log_on())
