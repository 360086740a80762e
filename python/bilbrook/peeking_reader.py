"""Reads a gateway's socket while the event loop is blocked."""

import asyncio
import socket
from collections.abc import Iterable
from typing import SupportsIndex

_PREFIX_LENGTH = 4
# Above the outcomes of all outstanding orders, because a paused transport would hide new messages.
_BUFFER_LIMIT = 64 << 20
# Bounds the time of one call, whatever the peer sends.
_MAX_READ_COUNT = 16


class PeekingReader(asyncio.StreamReader):
    """A stream of length-prefixed messages over TLS, on a selector event loop."""

    def __init__(self, connected: socket.socket) -> None:
        super().__init__(_BUFFER_LIMIT)
        self._socket = connected
        self._incomplete_message = bytearray()
        self._peeked_messages: list[bytes] | None = None
        self._socket_error: OSError | None = None

    async def open_writer(self) -> asyncio.StreamWriter:
        """Hands the socket to the event loop."""
        loop = asyncio.get_running_loop()
        self._tcp_transport, protocol = await loop.create_connection(
            lambda: asyncio.StreamReaderProtocol(self), sock=self._socket
        )
        return asyncio.StreamWriter(self._tcp_transport, protocol, self, loop)

    def feed_data(self, data: Iterable[SupportsIndex]) -> None:
        super().feed_data(data)
        pending = self._incomplete_message
        pending.extend(data)
        while len(pending) >= (
            end := _PREFIX_LENGTH + int.from_bytes(pending[:_PREFIX_LENGTH], "little")
        ):
            if self._peeked_messages is not None:
                self._peeked_messages.append(bytes(pending[_PREFIX_LENGTH:end]))
            del pending[:end]

    def feed_eof(self) -> None:
        if self._socket_error is not None:
            self.set_exception(self._socket_error)
        super().feed_eof()

    def peek_messages(self) -> list[bytes]:
        """Moves the socket's data into the stream, and returns the messages that it completes.

        The event loop still finds the end of a closed or failed socket.
        """
        messages = self._peeked_messages = []
        tls_protocol = self._tcp_transport.get_protocol()
        if isinstance(tls_protocol, asyncio.BufferedProtocol):
            try:
                for _ in range(_MAX_READ_COUNT):
                    if not self._tcp_transport.is_reading():
                        break
                    if not (length := self._socket.recv_into(tls_protocol.get_buffer(-1))):
                        break
                    tls_protocol.buffer_updated(length)
            except BlockingIOError:
                pass
            except OSError as error:
                # The kernel reports an error once, so the event loop finds only an end.
                self._socket_error = error
        self._peeked_messages = None
        return messages
