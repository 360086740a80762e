"""The labels of results: topics, recipients and snapshots."""

import hashlib
import struct
from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

from bilbrook.wire import ServiceError, unpack_checked

MAX_NAME_LENGTH = 64
MAX_SELECTED_COUNT = 16_000

_SNAPSHOT, _TOPIC, _RECIPIENT, _LAST_PART, _FIRST_PART = (1 << bit for bit in range(15, 10, -1))
_LENGTH_MASK = _FIRST_PART - 1
_RESULT_HEADER = struct.Struct("<qqqHH")
_STREAM_NUMBERS = struct.Struct("<qq")
_SALT_LENGTH = 16
_COMMITMENT_LENGTH = 32


class MissingResultError(ServiceError):
    """A relay has omitted a result of a selected topic, or of the firm's private stream."""


class Label(NamedTuple):
    """What the publisher and the service state about a result.

    A private result has only `is_private` and `commitment`, unless this firm can read it.
    `stream_sequence` counts from 1 in the recipient's stream, or else the topic's, and
    `previous_sequence` is the sequence number of that stream's previous result, or 0.
    """

    topic: str | None = None
    recipient: str | None = None
    is_private: bool = False
    is_snapshot: bool = False
    is_snapshot_start: bool = False
    is_snapshot_end: bool = False
    stream_sequence: int = 0
    previous_sequence: int = 0
    commitment: bytes = b""


NO_LABEL = Label()


class AttachedResult(NamedTuple):
    """A result that travels with a key."""

    sequence: int
    gateway_id: int
    label: Label
    payload: bytes


def encode_name(field: str, name: str) -> bytes:
    encoded = name.encode()
    if not 0 < len(encoded) <= MAX_NAME_LENGTH or min(encoded) < 32 or set(b",\x7f") & set(encoded):
        raise ValueError(
            f"a {field} must be 1 to {MAX_NAME_LENGTH} bytes of UTF-8 without commas or control"
            f" codes, but is {name[:80]!r}"
        )
    if "\ufffd" in name:
        raise ValueError(f"the {field} {name!r} has U+FFFD, so it was decoded in the wrong charset")
    if name.startswith("\ufeff"):
        raise ValueError(f"the {field} {name!r} starts with a byte-order mark")
    return bytes([len(encoded)]) + encoded


def encode_topics(topics: Sequence[str]) -> bytes:
    if len(topics) > MAX_SELECTED_COUNT:
        raise ValueError(f"{len(topics)} topics are selected; the limit is {MAX_SELECTED_COUNT}")
    return b"".join(encode_name("topic", topic) for topic in topics)


def encode_label(topic: str | None, recipient: str | None) -> tuple[int, bytes]:
    """Returns a result's flags, and the names that precede its payload."""
    flags, names = 0, b""
    for flag, field, name in ((_TOPIC, "topic", topic), (_RECIPIENT, "recipient", recipient)):
        if name is not None:
            flags |= flag
            names += encode_name(field, name)
    return flags, names


def encode_snapshot_flags(is_first: bool, is_last: bool) -> int:
    return _SNAPSHOT | _FIRST_PART * is_first | _LAST_PART * is_last


def decode_stream_section(section: bytes) -> Iterator[Label]:
    """Yields the labels of a batch's leading results."""
    offset = 0
    while offset < len(section):
        flags = section[offset] << 8
        offset += 1
        if flags & _RECIPIENT:
            (commitment,) = unpack_checked(f"{_COMMITMENT_LENGTH}s", section, offset)
            offset += _COMMITMENT_LENGTH
            yield Label(is_private=True, commitment=commitment)
        elif flags & _TOPIC:
            topic, offset = _decode_name(section, offset)
            numbers = unpack_checked(_STREAM_NUMBERS.format, section, offset)
            offset += _STREAM_NUMBERS.size
            yield _create_label(flags, topic, None, numbers, b"")
        else:
            yield NO_LABEL


def decode_attached_results(data: bytes) -> Iterator[AttachedResult]:
    offset = 0
    while offset < len(data):
        sequence, *numbers, gateway_id, flags = unpack_checked(_RESULT_HEADER.format, data, offset)
        body_limit = _RESULT_HEADER.size + (flags & _LENGTH_MASK)
        length = body_limit + (_SALT_LENGTH if flags & _RECIPIENT else 0)
        (record,) = unpack_checked(f"{length}s", data, offset)
        offset += length
        topic, recipient, commitment, payload_offset = None, None, b"", _RESULT_HEADER.size
        if flags & _TOPIC:
            topic, payload_offset = _decode_name(record, payload_offset)
        if flags & _RECIPIENT:
            recipient, payload_offset = _decode_name(record, payload_offset)
            commitment = hashlib.sha256(record).digest()
        label = _create_label(flags, topic, recipient, numbers, commitment)
        yield AttachedResult(sequence, gateway_id, label, record[payload_offset:body_limit])


class StreamChecker:
    """Follows each result's link to its predecessor, which shows a result that is missing."""

    def __init__(self, firm: str) -> None:
        self._firm = firm
        # By topic, and under None for the private stream.
        self._last_sequences: dict[str | None, int] = {}

    def check_results(self, results: Iterable[AttachedResult], start_sequence: int) -> None:
        for sequence, _, label, _ in results:
            # A publisher also reads other firms' results, but only those that it has published.
            if label.is_private and label.recipient != self._firm:
                continue
            stream = None if label.is_private else label.topic
            if start_sequence <= label.previous_sequence != self._last_sequences.get(stream):
                name = "its private stream" if stream is None else f"topic {stream}"
                raise MissingResultError(
                    f"result {sequence} follows result {label.previous_sequence} of {name},"
                    " which this client has not received"
                )
            self._last_sequences[stream] = sequence


def _decode_name(data: bytes, offset: int) -> tuple[str, int]:
    (length,) = unpack_checked("B", data, offset)
    (name,) = unpack_checked(f"{length}s", data, offset + 1)
    return name.decode(errors="replace"), offset + 1 + length


def _create_label(
    flags: int, topic: str | None, recipient: str | None, numbers: Sequence[int], commitment: bytes
) -> Label:
    return Label(
        topic,
        recipient,
        recipient is not None,
        bool(flags & _SNAPSHOT),
        bool(flags & _FIRST_PART),
        bool(flags & _LAST_PART),
        numbers[0],
        numbers[1],
        commitment,
    )
