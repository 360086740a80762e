"""The client that reads the feed."""

import contextlib
import time
from collections.abc import AsyncGenerator, Collection
from dataclasses import dataclass, field, replace

from bilbrook.batch import Batch, Record, compute_hash, decode_batch
from bilbrook.credentials import Credentials, Endpoint
from bilbrook.events import MarketEvent
from bilbrook.feed_position import FeedPosition, TopicStarts
from bilbrook.relay_connector import RelayConnector
from bilbrook.relay_session import BeyondEndError, HistoryChangedError, Key, RelaySession
from bilbrook.results import AttachedResult, StreamChecker, decode_attached_results, encode_topics
from bilbrook.wire import CONNECTION_ERRORS, ServiceError, unpack_checked

_LATEST_SNAPSHOTS = -1
_SESSION_WAIT_S = 0.1
# A session ends after this much silence, so a longer wait for a message is this client's own pause.
_MAX_MESSAGE_WAIT_S = 1.0


@dataclass(frozen=True)
class Delivery:
    """A batch, whether it may have come later than at other firms, and the position after it.

    `records` omits those that precede the start, and has the payloads and labels of the private
    results that this firm can read. With `topics`, it has only those and the topics' results.
    `encoded_model` is the model in force, unless the feed has none or it has expired.
    `events` are the batch's, unless they precede a record from before the start.
    """

    batch: Batch
    is_late: bool
    position: FeedPosition
    records: tuple[Record, ...]
    is_results_only: bool = False
    encoded_model: bytes = field(default=b"", repr=False)
    encoded_batch: bytes = field(default=b"", repr=False)
    encoded_results: bytes = field(default=b"", repr=False)
    events: tuple[MarketEvent, ...] = ()
    advertised_relays: tuple[Endpoint, ...] = field(default=(), repr=False, compare=False)


class _ModelTracker:
    """Follows the model in force, which at the start of a session precedes the stream."""

    def __init__(self) -> None:
        self._version = 0
        self._encoded_model = b""

    def attach_model(self, delivery: Delivery, session: RelaySession) -> Delivery:
        batch = delivery.batch
        if batch.model_version != self._version:
            source = batch
            if not batch.encoded_model and session.model_batch:
                source, session.model_batch = decode_batch(session.model_batch), None
            self._version = batch.model_version
            is_source = source.batch_number == batch.model_version
            self._encoded_model = source.encoded_model if is_source else b""
        return replace(delivery, encoded_model=self._encoded_model)


class _ResultView:
    """Adds the results that travel with the keys to the deliveries."""

    def __init__(self, firm: str, topics: list[str] | None, position: FeedPosition | None) -> None:
        self._checker = StreamChecker(firm)
        self._is_filtered = topics is not None
        self._topics = topics or []
        self._resumed_sequence = position.next_sequence if position else 0
        text, epoch = (position.topic_starts, position.epoch) if position else ("", 0)
        self._topic_starts = TopicStarts(text, self._topics, epoch)

    def set_topic_starts(self, encoded_starts: bytes, epoch: int) -> None:
        starts = unpack_checked(f"<{len(self._topics)}q", encoded_starts)
        text = ",".join(map("{}={}".format, self._topics, starts))
        self._topic_starts = TopicStarts(text, self._topics, epoch)

    def attach_topic_starts(self, delivery: Delivery, first_sequence: int) -> Delivery:
        """`first_sequence` is the next sequence number before `delivery`."""
        starts, position = self._topic_starts, delivery.position
        if not starts.get_pending_starts(first_sequence):
            return delivery
        if position.epoch != starts.epoch:
            raise HistoryChangedError(
                f"the epoch changed from {starts.epoch} to {position.epoch}, as after a restore:"
                f" a snapshot that was located at or after sequence number {first_sequence}"
                " may be lost"
            )
        text = starts.get_pending_starts(position.next_sequence)
        return replace(delivery, position=position._replace(topic_starts=text))

    def attach_results(self, delivery: Delivery, key: Key, start_sequence: int) -> Delivery:
        if not key.results:
            return delivery
        start_sequence = start_sequence or self._resumed_sequence
        results = list(decode_attached_results(key.results))
        self._checker.check_results(results, start_sequence)
        records = {record.sequence: record for record in delivery.records}
        for result in results:
            sequence, gateway_id, label, payload = result
            if sequence < max(start_sequence, self._get_topic_start(result)):
                continue
            if not self._is_filtered and (
                sequence not in records or records[sequence].label.commitment != label.commitment
            ):
                raise HistoryChangedError(
                    f"private result {sequence} does not have the commitment in its batch"
                )
            time_ns = delivery.batch.base_time_ns
            records[sequence] = Record(sequence, gateway_id, True, time_ns, 0, payload, label)
        return replace(delivery, records=tuple(records.values()))

    def _get_topic_start(self, result: AttachedResult) -> int:
        return 0 if result.label.is_private else self._topic_starts.get_start(result.label.topic)


async def read_feed(
    credentials: Credentials,
    from_sequence: int | None = None,
    *,
    position: FeedPosition | None = None,
    topics: Collection[str] | None = None,
    from_snapshot: bool = False,
    includes_events: bool = False,
    includes_ordering: bool = False,
    timeout_s: float = 30,
) -> AsyncGenerator[Delivery, None]:
    """Yields every batch in order: after `position`, from `from_sequence`, or from the live end.

    `topics` limits the feed to their results and the private ones. `from_snapshot` starts each at
    its latest complete snapshot, or without one at its first result. With `includes_events`, the
    feed starts with the batches of market events that precede its first record. With
    `includes_ordering`, a firm with only the role `results` also gets the models, and the orders
    with empty payloads, which it needs for a recording.

    It changes relays by itself. It raises TimeoutError if none supplies the feed for `timeout_s`,
    ServiceError for bad credentials or a position beyond either end of the log, and its subclass
    HistoryChangedError if the log does not continue what this client has received, and
    MissingResultError if a relay has omitted a result.
    """
    if isinstance(topics, str):
        raise TypeError(f"topics must be a collection of names, but is the string {topics!r}")
    if from_snapshot and (not topics or from_sequence is not None or position is not None):
        raise ValueError("from_snapshot needs topics, and excludes from_sequence and position")
    topic_names = list(dict.fromkeys(topics or ()))
    encoded_topics = None if topics is None else encode_topics(topic_names)
    if from_sequence is not None and from_sequence < 1:
        raise ValueError(f"from_sequence is {from_sequence}, but sequence numbers start at 1")
    if from_sequence is not None and position is not None:
        raise ValueError("pass either from_sequence or position, not both")
    if not credentials.relays:
        raise ServiceError(f"firm {credentials.firm} has no relay endpoint")
    start_sequence = _LATEST_SNAPSHOTS if from_snapshot else from_sequence or 0
    has_started = includes_events or position is not None
    view = _ResultView(credentials.firm, None if topics is None else topic_names, position)
    has_earlier_record = False
    models = _ModelTracker()
    start_batch_numbers_by_epoch: dict[int, int] = {}
    # None from a batch or a confirmed live end until the next failure or stall.
    deadline: float | None = time.monotonic() + timeout_s

    def get_subscription() -> tuple[int, int] | None:
        return position and (position.next_batch_number, position.hash)

    with contextlib.closing(
        RelayConnector(credentials, get_subscription, timeout_s, encoded_topics, includes_ordering)
    ) as connector:
        while True:
            deadline = deadline or time.monotonic() + timeout_s
            if time.monotonic() > deadline:
                cause = connector.last_failure
                raise TimeoutError(
                    f"no relay for {timeout_s} s; last failure: {cause!r}"
                ) from cause
            wait_end_time = time.monotonic() + _MAX_MESSAGE_WAIT_S
            session = await connector.wait_for_session(_SESSION_WAIT_S)
            deadline += max(0, time.monotonic() - wait_end_time)
            if session is None:
                continue
            try:
                if position is None and session.epoch not in start_batch_numbers_by_epoch:
                    # The live end is located once, since a later one would skip records.
                    batch_number, sequence = await session.locate_sequence(
                        start_sequence, deadline, includes_events
                    )
                    if start_sequence == _LATEST_SNAPSHOTS:
                        view.set_topic_starts(session.topic_starts, session.epoch)
                    start_sequence, has_earlier_record = sequence, session.has_earlier_record
                    start_batch_numbers_by_epoch[session.epoch] = batch_number
                subscription = get_subscription() or (
                    start_batch_numbers_by_epoch[session.epoch],
                    0,
                )
                if not session.is_subscribed:
                    session.send_subscription(*subscription)
                while True:
                    wait_end_time = time.monotonic() + _MAX_MESSAGE_WAIT_S
                    try:
                        batch = await session.receive_batch()
                    finally:
                        if deadline is not None:
                            deadline += max(0, time.monotonic() - wait_end_time)
                    # A session repeats the batches that its predecessor delivered meanwhile.
                    if batch and batch[0].batch_number >= subscription[0]:
                        delivery = _verify_delivery(session, *batch, position, start_sequence)
                        first_sequence = position.next_sequence if position else start_sequence
                        delivery = view.attach_topic_starts(delivery, first_sequence)
                        delivery = view.attach_results(delivery, batch[0], start_sequence)
                        delivery = models.attach_model(delivery, session)
                        delivery = replace(
                            delivery,
                            # Decided last, because the steps above can take milliseconds.
                            is_late=session.is_late(batch[0]),
                            events=() if has_earlier_record else delivery.events,
                            advertised_relays=connector.advertised_relays,
                        )
                        position, has_earlier_record = delivery.position, False
                        has_started |= session.is_results_only or bool(delivery.batch.records)
                        if has_started:
                            yield delivery
                    if batch or session.is_live:
                        deadline = None
                    elif session.is_stalled:
                        deadline = deadline or time.monotonic() + timeout_s
                        if time.monotonic() > deadline:
                            raise ConnectionError("the relay has no leader, or lacks the batch")
            except (*CONNECTION_ERRORS, BeyondEndError) as error:
                # Within one epoch a delivered batch is committed, so another relay will have it.
                if isinstance(error, BeyondEndError):
                    start_epoch = next(iter(start_batch_numbers_by_epoch), session.epoch)
                    epoch = position.epoch if position else start_epoch
                    if epoch != session.epoch:
                        raise HistoryChangedError(
                            f"the epoch changed from {epoch} to {session.epoch}: {error}"
                        ) from error
                    if position is None:
                        raise
                connector.report_failure(session, error)


def _verify_delivery(
    session: RelaySession,
    key: Key,
    plaintext: bytes,
    position: FeedPosition | None,
    start_sequence: int,
) -> Delivery:
    batch = decode_batch(plaintext)
    next_sequence = batch.first_sequence + len(batch.records)
    expected_sequence = position.next_sequence if position else start_sequence
    is_continuous = (
        expected_sequence in (0, batch.first_sequence)
        # A batch of results starts after the orders of the full batch.
        or (session.is_results_only and batch.first_sequence > expected_sequence)
        or (position is None and batch.first_sequence < start_sequence < next_sequence)
    )
    name = f"batch {batch.batch_number}"
    if batch.batch_number != key.batch_number or not is_continuous:
        raise HistoryChangedError(
            f"{name} starts at sequence number {batch.first_sequence},"
            f" but {expected_sequence} was expected"
        )
    if position and batch.previous_hash != position.hash:
        raise HistoryChangedError(
            f"{name} follows the running hash {batch.previous_hash:x},"
            f" but this client has {position.hash:x}"
        )
    if not key.is_replayed and batch.epoch != session.epoch:
        raise HistoryChangedError(f"live {name} has epoch {batch.epoch}, expected {session.epoch}")
    if not session.is_results_only and compute_hash(batch, plaintext) != key.hash:
        raise HistoryChangedError(f"{name} does not have the running hash in its key")
    return Delivery(
        batch,
        True,
        FeedPosition(batch.batch_number + 1, next_sequence, session.epoch, key.hash),
        batch.records[max(0, start_sequence - batch.first_sequence) :],
        session.is_results_only,
        encoded_batch=plaintext,
        encoded_results=key.results,
        events=() if start_sequence > batch.first_sequence else batch.events,
    )
