"""The file format of a recording, which `bilbrook verify` reads too."""

import hashlib
import os
import struct
import zlib
from collections.abc import Collection, Iterator
from dataclasses import replace
from pathlib import Path
from typing import NamedTuple

from bilbrook.batch import Batch, compute_hash, decode_batch
from bilbrook.checkpoint import Checkpoint
from bilbrook.results import decode_attached_results
from bilbrook.wire import ServiceError

_MAGIC = b"BLBKFEED"
_VERSION = 2
_FILE_HEADER = struct.Struct("<8si8s")
# The sync marker and the checksum, and then the fields that the checksum covers with the parts.
_RECORD_PREFIX = struct.Struct("<8sI")
_RECORD_FIELDS = struct.Struct("<IIqI")
_MAX_PART_LENGTH = 2 << 20


class RecordingError(Exception):
    """A recording is damaged or edited, or some of its batches have no signature."""


class _FileRecord(NamedTuple):
    batch: bytes
    model: bytes
    attachment: bytes


class RecordingWriter:
    """Creates `path`, which must not exist, and writes each record at once."""

    def __init__(self, path: str | Path) -> None:
        self._file = Path(path).open("xb")  # noqa: SIM115
        self._sync_marker = os.urandom(8)
        self._model_position = 0
        self._file.write(_FILE_HEADER.pack(_MAGIC, _VERSION, self._sync_marker))
        self._file.flush()

    def append_record(
        self,
        attachment: bytes,
        batch: bytes = b"",
        model: bytes = b"",
        *,
        is_new_model: bool = False,
    ) -> None:
        if is_new_model:
            self._model_position = self._file.tell()
        fields = _RECORD_FIELDS.pack(len(batch), len(model), self._model_position, len(attachment))
        content = b"".join((fields, batch, model, attachment))
        self._file.write(_RECORD_PREFIX.pack(self._sync_marker, zlib.crc32(content)) + content)
        self._file.flush()

    def close(self) -> None:
        self._file.close()


def read_recording(
    path: str | Path,
    ca_certificate: bytes,
    *,
    signers: Collection[str] | None = None,
    includes_ordering: bool = False,
) -> Iterator[Batch]:
    """Yields a recording's batches with its private results, each once its signature is verified.

    `ca_certificate` is the exchange's, in DER, as in `Credentials`. It raises RecordingError at the
    first batch that is edited or unsigned. Only `bilbrook verify` also recomputes the order.

    `signers` names the replicas; by default a certificate must state that role, which those of
    0.4.0 do not. A recording of the ordering feed, whose orders have empty payloads, needs
    `includes_ordering`.
    """
    try:
        yield from _read_signed_batches(Path(path), ca_certificate, signers, includes_ordering)
    except ServiceError as error:
        raise RecordingError(f"{path} has a malformed record: {error}") from error


def _read_signed_batches(
    path: Path, ca_certificate: bytes, signers: Collection[str] | None, includes_ordering: bool
) -> Iterator[Batch]:
    batch_records = (record for record in _read_records(path) if record.batch)
    other_records = (record for record in _read_records(path) if not record.batch)
    next(other_records, None)  # The description.
    previous: Batch | None = None
    previous_hash = None
    for checkpoint in (Checkpoint(record.attachment) for record in other_records):
        first, last, model_version, is_ordering_only = checkpoint.batch_range
        name = f"{path}: the checkpoint of batches {first} to {last}"
        if not checkpoint.is_signed_under(ca_certificate, signers):
            expected = "one of signers"
            if signers is None:
                expected = "a replica; for a certificate of 0.4.0, name the replicas in signers"
            raise RecordingError(f"{name} is not signed under ca_certificate by {expected}")
        if is_ordering_only and not includes_ordering:
            raise RecordingError(f"{name} is of the ordering feed, but includes_ordering is False")
        records = [record for _, record in zip(range(first, last + 1), batch_records, strict=False)]
        parts = [record.model for record in records[:1] if model_version]
        parts += [record.batch for record in records]
        if not checkpoint.signs_digests(hashlib.sha256(part).digest() for part in parts):
            raise RecordingError(f"{name} signs other bytes than the file has")
        for record in records:
            batch = _decode_record(record)
            if previous and not _is_successor(batch, previous, previous_hash):
                raise RecordingError(f"{name} does not continue batch {previous.batch_number}")
            previous = batch
            previous_hash = None if is_ordering_only else compute_hash(batch, record.batch)
            yield batch
    if next(batch_records, None):
        raise RecordingError(f"{path}: the last batches are unsigned")


def _is_successor(batch: Batch, previous: Batch, previous_hash: int | None) -> bool:
    """A restore reuses the numbers of lost batches, whose checkpoints stay valid."""
    return (
        batch.batch_number == previous.batch_number + 1
        and batch.first_sequence == previous.first_sequence + len(previous.records)
        and previous_hash in (None, batch.previous_hash)
    )


def _decode_record(record: _FileRecord) -> Batch:
    batch = decode_batch(record.batch)
    records = list(batch.records)
    for sequence, _, label, payload in decode_attached_results(record.attachment):
        index = sequence - batch.first_sequence
        if not (
            label.is_private
            and 0 <= index < len(records)
            and records[index].label.commitment == label.commitment
        ):
            raise RecordingError(
                f"private result {sequence} does not have the commitment in its batch"
            )
        records[index] = records[index]._replace(label=label, payload=payload)
    return replace(batch, records=tuple(records))


def _read_records(path: Path) -> Iterator[_FileRecord]:
    """Ignores an incomplete last record, as a running or killed recorder leaves it."""
    with path.open("rb") as file:
        magic, version, sync_marker = _FILE_HEADER.unpack(
            file.read(_FILE_HEADER.size).ljust(_FILE_HEADER.size, b"\0")
        )
        if magic != _MAGIC or version != _VERSION:
            raise RecordingError(f"{path} is not a recording of format version {_VERSION}")
        header_length = _RECORD_PREFIX.size + _RECORD_FIELDS.size
        while len(header := file.read(header_length)) == header_length:
            error = RecordingError(
                f"{path}: the record at byte {file.tell() - header_length} is damaged"
            )
            marker, checksum = _RECORD_PREFIX.unpack_from(header)
            fields = header[_RECORD_PREFIX.size :]
            batch_length, model_length, _, attachment_length = _RECORD_FIELDS.unpack(fields)
            lengths = batch_length, model_length, attachment_length
            if marker != sync_marker or max(lengths) > _MAX_PART_LENGTH:
                raise error
            record = _FileRecord(*map(file.read, lengths))
            content = b"".join(record)
            if len(content) < sum(lengths) and sync_marker not in content:
                return
            if zlib.crc32(fields + content) != checksum:
                raise error
            yield record
