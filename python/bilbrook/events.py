"""Market events, which precede the records of their batch."""

import struct
from enum import IntEnum
from typing import NamedTuple

_EVENT = struct.Struct("<B?Hq")


class EventKind(IntEnum):
    TIME = 1
    HALT = 2
    RESUME = 3
    SUSPEND = 4
    REINSTATE = 5
    REVOKE = 6


class MarketEvent(NamedTuple):
    """A change of a firm has one event for each of its gateways. Others have `gateway_id` 0."""

    kind: EventKind
    utc_ns: int
    gateway_id: int
    allows_cancels: bool


def decode_events(section: bytes) -> tuple[MarketEvent, ...]:
    """Skips events of unknown kinds."""
    entries = _EVENT.iter_unpack(section[: len(section) - len(section) % _EVENT.size])
    return tuple(
        MarketEvent(EventKind(kind), utc_ns, gateway_id, allows_cancels)
        for kind, allows_cancels, gateway_id, utc_ns in entries
        if 1 <= kind <= len(EventKind)
    )
