"""The batch format of the feed."""

import hashlib
import struct
import zlib
from dataclasses import dataclass
from typing import NamedTuple

from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from bilbrook.batch_sections import decode_fixed_records, decode_sections
from bilbrook.events import MarketEvent, decode_events
from bilbrook.results import NO_LABEL, Label, decode_stream_section
from bilbrook.wire import ServiceError, unpack_checked

_HEADER_LENGTHS = {1: 56, 2: 72, 3: 72}
_MAX_RECORD_COUNT = 32 * 1024
_HEADER = struct.Struct("<iiiiqqqqq")
_HISTORY_FIELDS = struct.Struct("<qQ")
_HASH_MULTIPLIER = 0x9E3779B97F4A7C15
_NONCE = bytes(12)


class Record(NamedTuple):
    """An order, or a publisher's result, whose time and bound have no meaning."""

    sequence: int
    gateway_id: int
    is_result: bool
    corrected_time_ns: int
    declared_bound_ns: int
    payload: bytes
    label: Label = NO_LABEL
    is_cancel_only: bool = False

    @property
    def is_session_end(self) -> bool:
        """Whether this is the service's own result for the end of the gateway's session."""
        return self.declared_bound_ns == -1


@dataclass(frozen=True)
class Batch:
    """Consecutive records of the total order. `encoded_model` is empty unless the model changes."""

    batch_number: int
    model_version: int
    encoded_model: bytes
    records: tuple[Record, ...]
    first_sequence: int
    epoch: int
    previous_hash: int
    base_time_ns: int = 0
    events: tuple[MarketEvent, ...] = ()


class Ciphertext:
    """An encrypted batch, whose digest is computed on arrival so that it delays no delivery."""

    def __init__(self, data: bytes) -> None:
        self._data = data
        self._digest = hashlib.sha256(data).digest()

    def decrypt_batch(self, key: bytes, expected_digest: bytes) -> bytes | None:
        """Returns None if the digest differs. Any participant could compute a valid tag."""
        if self._digest != expected_digest:
            return None
        return AESGCM(key).decrypt(_NONCE, self._data, None)


def decode_batch(encoded: bytes) -> Batch:
    version, order_count, result_count, model_length, *fields = unpack_checked(
        _HEADER.format, encoded
    )
    if version not in _HEADER_LENGTHS:
        raise ServiceError(f"a batch has format version {version}, expected 1 to 3")
    batch_number, first_sequence, model_version, base_time_ns, _tie_seed = fields
    record_count = order_count + result_count
    # From version 3 on, two other fields replace the model's length.
    header_length, section_count = (
        struct.unpack_from("<HH", encoded, 12) if version >= 3 else (_HEADER_LENGTHS[version], 0)
    )
    if (
        min(order_count, result_count) < 0
        or record_count > _MAX_RECORD_COUNT
        or header_length < _HEADER_LENGTHS[version]
    ):
        raise ServiceError(
            f"a batch has an invalid header_length {header_length}, order_count {order_count}"
            f" or result_count {result_count}"
        )
    model, rows, offset, events, streams, marks = (
        decode_sections(encoded, header_length, section_count, order_count, record_count)
        if version >= 3
        else decode_fixed_records(encoded, header_length, model_length, record_count)
    )
    records = []
    for index, (gateway_id, length, time_offset_ns, bound_ns) in enumerate(rows):
        records.append(
            Record(
                first_sequence + index,
                gateway_id,
                index >= order_count,
                base_time_ns + time_offset_ns,
                bound_ns,
                encoded[offset : offset + length],
            )
        )
        offset += length
    for index, label in zip(
        range(order_count, record_count), decode_stream_section(streams), strict=False
    ):
        records[index] = records[index]._replace(label=label)
    for index in range(min(order_count, 8 * len(marks))):
        if marks[index // 8] >> index % 8 & 1:
            records[index] = records[index]._replace(is_cancel_only=True)
    if offset > len(encoded):
        raise ServiceError(f"a batch has {len(encoded)} bytes, but its payloads end at {offset}")
    epoch, previous_hash = (
        (0, 0) if version == 1 else _HISTORY_FIELDS.unpack_from(encoded, _HEADER.size)
    )
    return Batch(
        batch_number,
        model_version,
        model,
        tuple(records),
        first_sequence,
        epoch,
        previous_hash,
        base_time_ns,
        decode_events(events),
    )


def compute_hash(batch: Batch, encoded: bytes) -> int:
    """Returns the running hash of the history through `batch`; 0 in format version 1."""
    if encoded[0] == 1:
        return 0
    return (batch.previous_hash * _HASH_MULTIPLIER + zlib.crc32(encoded)) % 2**64
