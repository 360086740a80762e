"""A socket's error reaches the reader although a peek has consumed it."""

import asyncio
import socket
import struct
from unittest import mock

import pytest

from bilbrook.peeking_reader import PeekingReader


async def read_after_reset() -> None:
    with socket.create_server(("127.0.0.1", 0)) as server:
        connected = socket.create_connection(server.getsockname())
        reader = PeekingReader(connected)
        writer = await reader.open_writer()
        with server.accept()[0] as peer:
            peer.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        tls_protocol = mock.Mock(asyncio.BufferedProtocol, get_buffer=lambda _: bytearray(16))
        connected.setblocking(True)
        with mock.patch.object(writer.transport, "get_protocol", return_value=tls_protocol):
            assert reader.peek_messages() == []
        try:
            await reader.readexactly(1)
        finally:
            writer.transport.abort()


def test_reports_reset_that_peek_has_read() -> None:
    with pytest.raises(ConnectionResetError):
        asyncio.run(read_after_reset())
