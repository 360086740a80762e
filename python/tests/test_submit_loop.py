"""A loop that calls `submit` without `await`, against a scripted ingress on a TLS socket."""

import asyncio
import contextlib
import socket
import ssl
import struct
import threading
import time
from pathlib import Path
from unittest import mock

import pytest
from test_node_names import create_certificate

from bilbrook import Credentials, Gateway, Outcome
from bilbrook import gateway_messages as messages
from bilbrook.credentials import Endpoint
from bilbrook.wire import decode_message, encode_message

TEST_TIMEOUT_S = 20
EXPECTED_ECHO_COUNT = 8
UNKNOWN_TEMPLATE_ID = 999


class EchoCountingIngress(threading.Thread):
    """Acknowledges each order, and sends a new timestamp whenever the last one has been echoed."""

    def __init__(self, key_file: Path, padding_length: int) -> None:
        super().__init__(daemon=True)
        self.echo_count = 0
        self.received_orders = threading.Semaphore(0)
        self.listener = socket.create_server(("127.0.0.1", 0))
        self._padding_length = padding_length
        self._context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        self._context.load_cert_chain(key_file)

    def run(self) -> None:
        with (
            contextlib.suppress(OSError),
            self._context.wrap_socket(self.listener.accept()[0], server_side=True) as self._stream,
            self._stream.makefile("rb") as requests,
        ):
            while prefix := requests.read(4):
                encoded = requests.read(int.from_bytes(prefix, "little"))
                request = decode_message(messages.SCHEMA_ID, encoded, messages.SCHEMA_VERSION)
                if request.template_id == messages.STANDBY:
                    self._send_message(messages.SERVER_STATUS, struct.pack("<qqqx", 1, 1, 1))
                elif request.template_id == messages.LOGON:
                    self._send_status()
                    self._send_message(messages.LOGON_ACCEPTED, struct.pack("<qqq22x", 1, 1, 1))
                elif request.template_id == messages.FRAME:
                    self._process_frame(*request.unpack_fields("q32xq28xH"))

    def _process_frame(self, first_sequence: int, echo_ns: int, order_count: int) -> None:
        for sequence in range(first_sequence, first_sequence + order_count):
            block = struct.pack("<HHiqqqiH", 0, 0, 1, sequence, 0, sequence, 1000, 0)
            self._send_message(messages.OUTCOMES, data=block)
            self.received_orders.release()
        if echo_ns == self.echo_count:
            self.echo_count += 1
            self._send_message(UNKNOWN_TEMPLATE_ID, data=bytes(self._padding_length))
            self._send_status()

    def _send_status(self) -> None:
        fields = (self.echo_count, 10**6, 10**6, 60_000, 0, 2**62, 2**30)
        self._send_message(messages.STATUS, struct.pack("<qiiiB20xqi", *fields))

    def _send_message(self, template_id: int, block: bytes = b"", data: bytes = b"") -> None:
        self._stream.sendall(encode_message(messages.SCHEMA_ID, template_id, block, data))


def create_ingress(directory: Path, padding_length: int) -> tuple[EchoCountingIngress, mock.Mock]:
    """Returns an ingress that is not started, and credentials for it."""
    certificate = create_certificate("a", directory / "node.pem")
    ingress = EchoCountingIngress(directory / "node.pem", padding_length)
    endpoint = Endpoint(node="a", host="127.0.0.1", port=ingress.listener.getsockname()[1])
    credentials = mock.Mock(
        firm="acme", token="t0", gateway_ids=[0], ingresses=[endpoint], ca_certificate=certificate
    )
    credentials.create_tls_context.return_value = Credentials.create_tls_context(credentials)
    return ingress, credentials


@pytest.mark.parametrize("padding_length", [0, 300_000])
def test_loop_without_await_echoes_new_timestamps(tmp_path: Path, padding_length: int) -> None:
    """`padding_length` stands for a backlog of outcomes above asyncio's default buffer limit."""
    ingress, credentials = create_ingress(tmp_path, padding_length)
    outcomes: list[Outcome] = []

    async def submit_orders() -> None:
        async with Gateway(credentials, on_outcome=outcomes.append) as gateway:
            futures = []
            expected_count = ingress.echo_count + EXPECTED_ECHO_COUNT
            deadline_s = time.monotonic() + TEST_TIMEOUT_S
            while ingress.echo_count < expected_count:
                assert time.monotonic() < deadline_s, f"only {ingress.echo_count} echoes"
                futures.append(gateway.submit(b"order"))
                time.sleep(0.002)

            assert outcomes == [], "a callback ran inside submit"
            assert await asyncio.wait_for(asyncio.gather(*futures), TEST_TIMEOUT_S) == outcomes

    with ingress.listener:
        ingress.start()
        asyncio.run(submit_orders())


@pytest.mark.parametrize("loop_module", ["asyncio", "uvloop"])
def test_flush_sends_without_await(tmp_path: Path, loop_module: str) -> None:
    ingress, credentials = create_ingress(tmp_path, 0)

    async def submit_orders() -> None:
        async with Gateway(credentials) as gateway:
            futures = []
            for _ in range(3):
                futures.append(gateway.submit(b"order"))
                gateway.flush()
                assert ingress.received_orders.acquire(timeout=TEST_TIMEOUT_S)
            await asyncio.wait_for(asyncio.gather(*futures), TEST_TIMEOUT_S)

    with ingress.listener:
        run_loop = pytest.importorskip(loop_module).run
        ingress.start()
        run_loop(submit_orders())
