"""Records deliveries, and has the exchange sign them."""

import asyncio
import contextlib
import hashlib
import itertools
import logging
from pathlib import Path

from bilbrook.checkpoint import BatchRange, Checkpoint
from bilbrook.credentials import Credentials, Endpoint
from bilbrook.participant import Delivery
from bilbrook.recording import RecordingError, RecordingWriter
from bilbrook.relay_session import (
    SCHEMA_ID,
    VERSION,
    check_reject,
    encode_feed_message,
    encode_logon,
)
from bilbrook.wire import CONNECTION_ERRORS, Connection, ServiceError

_LOGGER = logging.getLogger(__name__)
_REQUEST_CHECKPOINT, _ENDPOINTS, _STANDBY, _SIGNED_CHECKPOINT = 15, 16, 18, 19
_REQUEST_INTERVAL_S = 1.0
_RETRY_DELAY_S = 0.1
_SILENCE_TIMEOUT_S = 1.0
# The reply's timeout of 3 s, in the statuses that the relay sends meanwhile.
_MAX_STATUS_COUNT = 12
# Bounds the memory of the digests. A replay that is this far ahead waits for checkpoints.
_MAX_UNSIGNED_COUNT = 1 << 18


def select_endpoint(endpoints: list[Endpoint], attempt_index: int) -> Endpoint:
    """Each attempt goes to the next node, since the workers of one node mostly fail together."""
    nodes = list(dict.fromkeys(endpoint.node for endpoint in endpoints))
    round_index, node_index = divmod(attempt_index, len(nodes))
    workers = [endpoint for endpoint in endpoints if endpoint.node == nodes[node_index]]
    return workers[round_index % len(workers)]


class Recorder:
    """Writes deliveries to `path`, which must not exist, with a checkpoint about once a second.

    Leaving its `async with` waits for the last checkpoint. That and `record_delivery` raise
    RecordingError if the exchange cannot sign the batches, or signs none during `timeout_s`.
    It logs a warning at the first request that fails.
    """

    def __init__(self, credentials: Credentials, path: str | Path, timeout_s: float = 30) -> None:
        if not credentials.relays:
            raise ServiceError(f"firm {credentials.firm} has no relay endpoint")
        self._credentials = credentials
        self._path = path
        self._timeout_s = timeout_s
        # The relays that the feed has learned of, and those of the last Endpoints message.
        self._advertised_relays: tuple[Endpoint, ...] = ()
        self._changed_relays: list[Endpoint] = []
        self._has_warned = False
        # The batches without a checkpoint, and the digests of their model, if any, and of each.
        self._unsigned: BatchRange | None = None
        self._digests: list[bytes] = []
        self._is_awaited = False
        self._has_progress = asyncio.Event()
        self._last_failure: Exception | None = None

    async def __aenter__(self) -> "Recorder":
        self._writer = RecordingWriter(self._path)
        self._task = asyncio.create_task(self._request_checkpoints())
        return self

    async def __aexit__(self, *_: object) -> None:
        try:
            await self._wait_for_checkpoints(0)
        finally:
            self._task.cancel()
            self._writer.close()

    async def record_delivery(self, delivery: Delivery) -> None:
        """Appends the next delivery of the full feed, or of a feed with `includes_ordering`."""
        batch = delivery.batch
        if not delivery.encoded_model:
            raise ValueError(
                f"batch {batch.batch_number} has no model: it has expired, or the feed has topics"
                " or lacks includes_ordering"
            )
        self._advertised_relays = delivery.advertised_relays
        await self._wait_for_checkpoints(_MAX_UNSIGNED_COUNT)
        model = b""
        if self._unsigned is None:
            model = b"" if batch.encoded_model else delivery.encoded_model
            self._unsigned = self._start_recording(delivery, model)
        expected_number = self._unsigned.last_batch_number + 1
        if batch.batch_number != expected_number:
            raise ValueError(
                f"cannot record batch {batch.batch_number}, expected {expected_number}"
            )
        self._writer.append_record(
            delivery.encoded_results,
            delivery.encoded_batch,
            model,
            is_new_model=bool(model or batch.encoded_model),
        )
        self._digests.append(hashlib.sha256(delivery.encoded_batch).digest())
        self._unsigned = self._unsigned._replace(last_batch_number=batch.batch_number)

    def _start_recording(self, delivery: Delivery, separate_model: bytes) -> BatchRange:
        batch, is_ordering_only = delivery.batch, delivery.is_results_only
        self._writer.append_record(bytes([is_ordering_only]) + self._credentials.ca_certificate)
        model_version = batch.model_version if separate_model else 0
        if separate_model:
            self._digests.append(hashlib.sha256(separate_model).digest())
        number = batch.batch_number
        return BatchRange(number, number - 1, model_version, is_ordering_only)

    async def _wait_for_checkpoints(self, max_unsigned_count: int) -> None:
        try:
            while len(self._digests) > max_unsigned_count and not self._task.done():
                self._is_awaited = True
                self._has_progress.clear()
                await asyncio.wait_for(self._has_progress.wait(), self._timeout_s)
            if not self._task.done():
                return
        except TimeoutError:
            pass
        batch_number = self._unsigned and self._unsigned.first_batch_number
        raise RecordingError(
            f"the recording is unsigned from batch {batch_number} on: {self._last_failure!r}"
        ) from self._last_failure

    async def _request_checkpoints(self) -> None:
        """Any relay can supply any checkpoint, so a failure only selects the next node."""
        try:
            for attempt_index in itertools.count():
                # Any of the lists may be out of date.
                relays = (
                    *self._advertised_relays,
                    *self._changed_relays,
                    *self._credentials.relays,
                )
                endpoints = list(dict.fromkeys(relays))
                try:
                    await self._use_endpoint(select_endpoint(endpoints, attempt_index))
                except CONNECTION_ERRORS as error:
                    self._report_failure(error, is_final=False)
                await asyncio.sleep(_RETRY_DELAY_S)
        except (ServiceError, RecordingError) as error:
            self._report_failure(error, is_final=True)
        finally:
            self._has_progress.set()

    def _report_failure(self, error: Exception, is_final: bool) -> None:
        self._last_failure = error
        if self._unsigned and self._digests and (is_final or not self._has_warned):
            self._has_warned = True
            _LOGGER.warning(
                "The recording is unsigned from batch %d on%s: %r",
                self._unsigned.first_batch_number,
                "" if is_final else "; retrying",
                error,
            )

    async def _use_endpoint(self, endpoint: Endpoint) -> None:
        credentials = self._credentials
        tls = (credentials.create_tls_context(), endpoint.node)
        control = await Connection.open(SCHEMA_ID, endpoint.host, endpoint.port, tls)
        with contextlib.closing(control):
            control.send(encode_logon(credentials.firm, credentials.token, True, is_recorder=True))
            await self._receive_checkpoint(control)
            while True:
                if self._unsigned and self._digests:
                    if await self._request_checkpoint(control, self._unsigned):
                        continue
                else:
                    control.send(encode_feed_message(_STANDBY, b"\0"))
                await self._read_statuses(control)

    async def _request_checkpoint(self, control: Connection, requested: BatchRange) -> bool:
        """Returns whether the reply covers only a part of `requested`."""
        control.send(encode_feed_message(_REQUEST_CHECKPOINT, b"", requested.encode()))
        for _ in range(_MAX_STATUS_COUNT):
            if encoded := await self._receive_checkpoint(control):
                return self._append_checkpoint(encoded, requested) < requested.last_batch_number
        raise TimeoutError(f"no checkpoint during {_MAX_STATUS_COUNT} statuses")

    async def _read_statuses(self, control: Connection) -> None:
        """Returns at the first status after the request interval, or once a caller waits."""
        end_time_s = asyncio.get_running_loop().time() + _REQUEST_INTERVAL_S
        while asyncio.get_running_loop().time() < end_time_s and not self._is_awaited:
            await self._receive_checkpoint(control)
        self._is_awaited = False

    async def _receive_checkpoint(self, control: Connection) -> bytes | None:
        """Processes one message, and returns None unless it is a checkpoint."""
        message = check_reject(await control.receive(_SILENCE_TIMEOUT_S, VERSION))
        if message.template_id == _ENDPOINTS:
            self._changed_relays = message.decode_endpoints()
        return message.data if message.template_id == _SIGNED_CHECKPOINT else None

    def _append_checkpoint(self, encoded: bytes, requested: BatchRange) -> int:
        """Stores a checkpoint only if it signs what was recorded, and returns its last batch."""
        checkpoint = Checkpoint(encoded)
        first, last, model_version, _ = checkpoint.batch_range
        if (
            checkpoint.batch_range != requested._replace(last_batch_number=last)
            or not first <= last <= requested.last_batch_number
            or not checkpoint.is_signed_under(
                self._credentials.ca_certificate, accepts_unstated_role=True
            )
        ):
            raise RecordingError(f"a relay has sent an invalid checkpoint for {requested}")
        digest_count = last - first + 1 + bool(model_version)
        if not checkpoint.signs_digests(self._digests[:digest_count]):
            raise RecordingError("the exchange's log has other batches, as after a restore")
        try:
            self._writer.append_record(encoded)
        except OSError as error:
            raise RecordingError(f"cannot write {self._path}: {error}") from error
        del self._digests[:digest_count]
        assert self._unsigned
        self._unsigned = self._unsigned._replace(first_batch_number=last + 1, model_version=0)
        self._has_progress.set()
        if self._has_warned:
            self._has_warned = False
            _LOGGER.info("The recording is signed again, up to batch %d", last)
        return last
