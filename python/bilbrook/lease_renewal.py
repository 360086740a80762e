"""Renews the lease of cancel on disconnect without TLS, so that no handshake can delay it."""

import asyncio
import contextlib
from collections.abc import Callable, Sequence

from bilbrook import gateway_messages as messages
from bilbrook.credentials import Endpoint
from bilbrook.wire import CONNECTION_ERRORS, Connection

_LEASE_S = 1.0
_INTERVAL_S = _LEASE_S / 4


async def renew_lease(endpoints: Sequence[Endpoint], encode_renewal: Callable[[], bytes]) -> None:
    """Sends a renewal to one worker of each node in each interval, until it is cancelled."""
    rotated = list(endpoints)
    async with asyncio.TaskGroup() as attempts:
        while True:
            await asyncio.sleep(_INTERVAL_S)
            rotated.append(rotated.pop(0))
            renewal = encode_renewal()
            for endpoint in {endpoint.node: endpoint for endpoint in rotated}.values():
                attempts.create_task(_send_renewal(endpoint, renewal))


async def _send_renewal(endpoint: Endpoint, renewal: bytes) -> None:
    with contextlib.suppress(*CONNECTION_ERRORS):
        connection = await Connection.open(
            messages.SCHEMA_ID, endpoint.host, endpoint.port, None, _LEASE_S
        )
        connection.send(renewal)
        connection.close()
