"""The part of a batch between its header and its payloads."""

import struct
from collections.abc import Iterable
from typing import NamedTuple

from bilbrook.wire import ServiceError, unpack_checked

_MODEL, _SOURCES, _SOURCE_INDEXES, _PAYLOAD_LENGTHS, _TIMES = range(1, 6)
_EVENTS, _STREAMS, _MARKS = range(6, 9)
_DIRECTORY_ENTRY = struct.Struct("<Hi")
_COLUMN_HEADER = struct.Struct("<iB")
_FIXED_RECORD = struct.Struct("<HHii")
_TIME_GROUP_SIZE = 16
# A multiple of 8, so that each chunk of a column starts at a byte.
_CHUNK_VALUE_COUNT = 32


class Body(NamedTuple):
    """Each row has a record's gateway, payload length, time offset and declared bound."""

    encoded_model: bytes
    rows: Iterable[tuple[int, ...]]
    payloads_offset: int
    events: bytes = b""
    streams: bytes = b""
    marks: bytes = b""


def decode_fixed_records(encoded: bytes, offset: int, model_length: int, record_count: int) -> Body:
    """Decodes the body of formats 1 and 2."""
    records_offset = offset + model_length
    limit = records_offset + record_count * _FIXED_RECORD.size
    if model_length < 0 or limit > len(encoded):
        raise ServiceError(
            f"a batch of {len(encoded)} bytes cannot hold record_count {record_count}"
            f" and model_length {model_length}"
        )
    rows = _FIXED_RECORD.iter_unpack(encoded[records_offset:limit])
    return Body(encoded[offset:records_offset], rows, limit)


def decode_sections(
    encoded: bytes, offset: int, section_count: int, order_count: int, record_count: int
) -> Body:
    """Decodes the directory at `offset` and its sections."""
    directory_limit = limit = offset + section_count * _DIRECTORY_ENTRY.size
    if limit > len(encoded):
        raise ServiceError(f"a batch is too short for section_count {section_count}")
    sections = dict.fromkeys(range(_MODEL, _MARKS + 1), b"")
    for section_type, length in _DIRECTORY_ENTRY.iter_unpack(encoded[offset:directory_limit]):
        if not 0 <= length <= len(encoded) - limit:
            raise ServiceError(
                f"section of type {section_type} and length {length} exceeds its batch"
            )
        sections[section_type] = encoded[limit : limit + length]
        limit += length
    rows = _decode_rows(sections, order_count, record_count) if record_count else ()
    return Body(
        sections[_MODEL], rows, limit, sections[_EVENTS], sections[_STREAMS], sections[_MARKS]
    )


def _decode_rows(
    sections: dict[int, bytes], order_count: int, record_count: int
) -> Iterable[tuple[int, ...]]:
    (source_count,) = unpack_checked("<i", sections[_SOURCES])
    if not 0 < source_count <= record_count:
        raise ServiceError(f"a batch of {record_count} records has source_count {source_count}")
    gateway_ids, bounds_ns = _decode_columns(sections[_SOURCES][4:], source_count, source_count)
    (source_indexes,) = _decode_columns(sections[_SOURCE_INDEXES], record_count)
    if min(source_indexes) < 0 or max(source_indexes) >= source_count:
        raise ServiceError(f"a source index is outside source_count {source_count}")
    (lengths,) = _decode_columns(sections[_PAYLOAD_LENGTHS], record_count)
    if min(lengths) < 0:
        raise ServiceError(f"a record has payload length {min(lengths)}")
    times_ns = [0] * record_count
    if order_count:
        group_count = -(-order_count // _TIME_GROUP_SIZE)
        groups_ns, offsets_ns = _decode_columns(sections[_TIMES], group_count, order_count)
        times_ns[:order_count] = [
            groups_ns[index // _TIME_GROUP_SIZE] + offset_ns
            for index, offset_ns in enumerate(offsets_ns)
        ]
    return zip(
        map(gateway_ids.__getitem__, source_indexes),
        lengths,
        times_ns,
        map(bounds_ns.__getitem__, source_indexes),
        strict=True,
    )


def _decode_columns(section: bytes, *counts: int) -> list[list[int]]:
    """Decodes consecutive columns with the given numbers of values."""
    columns = []
    for count in counts:
        base, width = unpack_checked(_COLUMN_HEADER.format, section)
        limit = _COLUMN_HEADER.size + (count * width + 7) // 8
        if width > 32 or limit > len(section):
            raise ServiceError(
                f"{len(section)} bytes cannot hold a column with count {count} and width {width}"
            )
        bits, section = section[_COLUMN_HEADER.size : limit], section[limit:]
        columns.append(_unpack_bits(bits, base, width)[:count] if width else [base] * count)
    return columns


def _unpack_bits(bits: bytes, base: int, width: int) -> list[int]:
    chunk_length = _CHUNK_VALUE_COUNT * width // 8
    chunks = [
        int.from_bytes(bits[offset : offset + chunk_length], "little")
        for offset in range(0, len(bits), chunk_length)
    ]
    shifts = range(0, _CHUNK_VALUE_COUNT * width, width)
    mask = (1 << width) - 1
    return [base + (chunk >> shift & mask) for chunk in chunks for shift in shifts]
