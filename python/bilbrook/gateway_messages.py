"""The messages of the gateway protocol."""

import hashlib
import hmac
import struct
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from enum import IntEnum
from typing import NamedTuple

from bilbrook.wire import PROBE_FORMAT, ServiceError, encode_message, encode_text, unpack_checked

SCHEMA_ID = 2
SCHEMA_VERSION = 3
LOGON, FRAME, STANDBY, LEASE_RENEWAL = 1, 2, 3, 5
LOGON_ACCEPTED, STATUS, OUTCOMES, DISCONNECT, STANDBY_ACCEPTED, MOVE = 10, 11, 12, 13, 14, 15
RECEIPT, SERVER_STATUS, ENDPOINTS, SESSION_CLOSED = 18, 19, 20, 21
OUTCOME_REQUEST, STORED_OUTCOMES = 4, 17
FATAL_DISCONNECT_CODES = frozenset({1, 2, 3, 4, 9})
EVICTED_DISCONNECT_CODE = 8
OCCUPIED_DISCONNECT_CODE = 10
MAX_PAYLOAD_LENGTH = 1024
MAX_RECEIPT_LENGTH = 512
CANCEL_ONLY_FLAG = 1 << 15

_FRAME = struct.Struct(f"<qqq{PROBE_FORMAT}HH")
_ORDER = struct.Struct("<iH")
_OUTCOME_BLOCK = struct.Struct("<HHiqqqi")
_MAX_RECORDS_LENGTH = 32_768 - 8 - _FRAME.size
_MAX_TIME_OFFSET_NS = 2**31 - 1


class OccupiedError(ServiceError):
    """A standby's logon has found a live publisher. It may be repeated later."""


class RefusalReason(IntEnum):
    WINDOW_CLOSED = 1
    CLOCK_OUT_OF_RANGE = 2
    RATE_LIMITED = 3
    OVERLOADED = 4
    HALTED = 5
    SUSPENDED = 6
    UNKNOWN_RECIPIENT = 7


_MAX_REFUSAL_REASON = max(RefusalReason)


@dataclass(frozen=True)
class Acknowledgement:
    """The order is saved on a majority at `sequence`, permanently."""

    gateway_sequence: int
    sequence: int
    declared_bound_ns: int


@dataclass(frozen=True)
class Refusal:
    """The order will never be in the feed."""

    gateway_sequence: int
    reason: RefusalReason


Outcome = Acknowledgement | Refusal


class OutcomeBlock(NamedTuple):
    """The outcomes of the orders in `sequences`. `indexes` are empty for refusals."""

    sequences: range
    reason: int
    base_sequence: int
    declared_bound_ns: int
    indexes: tuple[int, ...]

    @property
    def encoded_length(self) -> int:
        return _OUTCOME_BLOCK.size + 2 * len(self.indexes)

    def get_outcome(self, gateway_sequence: int) -> Outcome:
        if self.reason:
            return Refusal(gateway_sequence, RefusalReason(self.reason))
        sequence = self.base_sequence + self.indexes[gateway_sequence - self.sequences.start]
        return Acknowledgement(gateway_sequence, sequence, self.declared_bound_ns)


class Order(NamedTuple):
    stamp_ns: int
    payload: bytes
    step_count: int = 0
    flags: int = 0


def _encode_message(template_id: int, block: bytes, data: bytes) -> bytes:
    return encode_message(SCHEMA_ID, template_id, block, data, SCHEMA_VERSION)


def _derive_renewal_secret(token: str, instance_id: int) -> bytes:
    """The log has the token's hash and `instance_id`, from which this cannot be derived."""
    return hashlib.sha256(struct.pack("<q", instance_id) + token.encode()).digest()


def encode_lease_renewal(token: str, gateway_id: int, instance_id: int, number: int) -> bytes:
    fields = struct.pack("<Hqq", gateway_id, instance_id, number)
    tag = hmac.digest(hashlib.sha256(token.encode()).digest(), fields, "sha256")
    return _encode_message(
        LEASE_RENEWAL, fields + tag + _derive_renewal_secret(token, instance_id), b""
    )


def encode_outcome_request(first_sequence: int, end_sequence: int) -> bytes:
    return _encode_message(OUTCOME_REQUEST, struct.pack("<qq", first_sequence, end_sequence), b"")


def encode_logon(
    firm: str,
    token: str,
    gateway_id: int,
    instance_id: int,
    attempt: int,
    *,
    epoch: int,
    is_publisher: bool,
    receipt: str,
    is_conditional: bool = False,
) -> bytes:
    block = struct.pack(
        "<qqH??qH8s?",
        instance_id,
        attempt,
        gateway_id,
        epoch != 0,
        is_publisher,
        epoch,
        SCHEMA_VERSION,
        hashlib.sha256(_derive_renewal_secret(token, instance_id)).digest()[:8],
        is_conditional,
    )
    return _encode_message(LOGON, block, b"".join(map(encode_text, (firm, token, receipt))))


def encode_standby(
    firm: str,
    token: str,
    gateway_id: int,
    *,
    is_publisher: bool,
    is_preferred: bool,
    is_conditional: bool = False,
) -> bytes:
    block = struct.pack(
        "<H??H?", gateway_id, is_publisher, is_preferred, SCHEMA_VERSION, is_conditional
    )
    return _encode_message(STANDBY, block, encode_text(firm) + encode_text(token))


def encode_frames(
    first_sequence: int,
    confirmed_sequence: int,
    base_time_ns: int,
    probe: tuple[int, ...],
    orders: Sequence[Order],
) -> bytes:
    """Returns as many frames as `orders` need, of which only the last is a watermark."""
    frames = bytearray()
    records = bytearray()
    count = 0

    def finish_frame(is_watermark: bool) -> bytes:
        block = _FRAME.pack(
            first_sequence, confirmed_sequence, base_time_ns, *probe, count, is_watermark
        )
        return _encode_message(FRAME, block, bytes(records))

    for order in orders:
        if (
            abs(order.stamp_ns - base_time_ns) > _MAX_TIME_OFFSET_NS
            or len(records) + _ORDER.size + len(order.payload) > _MAX_RECORDS_LENGTH
        ):
            frames += finish_frame(is_watermark=False)
            first_sequence += count
            base_time_ns, count = order.stamp_ns, 0
            records.clear()
        records += _ORDER.pack(order.stamp_ns - base_time_ns, order.flags | len(order.payload))
        records += order.payload
        count += 1
    return bytes(frames + finish_frame(is_watermark=True))


def decode_outcome_blocks(blocks: bytes) -> Iterator[OutcomeBlock]:
    offset = 0
    while offset < len(blocks):
        _, reason, count, first, _, base, bound_ns = unpack_checked(
            _OUTCOME_BLOCK.format, blocks, offset
        )
        offset += _OUTCOME_BLOCK.size
        if count <= 0 or first <= 0 or reason > _MAX_REFUSAL_REASON:
            raise ServiceError(
                f"an outcome block has count {count}, first order {first}, reason {reason}"
            )
        indexes = () if reason else unpack_checked(f"<{count}H", blocks, offset)
        offset += 2 * len(indexes)
        yield OutcomeBlock(range(first, first + count), reason, base, bound_ns, indexes)
