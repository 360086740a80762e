"""Asyncio clients of the Bilbrook sequencer, written from its protocol documents."""

from bilbrook.batch import Batch, Record
from bilbrook.credentials import Credentials
from bilbrook.events import EventKind, MarketEvent
from bilbrook.feed_position import FeedPosition
from bilbrook.gateway import Gateway
from bilbrook.gateway_messages import (
    Acknowledgement,
    OccupiedError,
    Outcome,
    Refusal,
    RefusalReason,
)
from bilbrook.outcome_receiver import OutcomesExpiredError
from bilbrook.participant import Delivery, read_feed
from bilbrook.recorder import Recorder
from bilbrook.recording import RecordingError, read_recording
from bilbrook.relay_session import HistoryChangedError
from bilbrook.results import Label, MissingResultError
from bilbrook.wire import ServiceError

__all__ = [
    "Acknowledgement",
    "Batch",
    "Credentials",
    "Delivery",
    "EventKind",
    "FeedPosition",
    "Gateway",
    "HistoryChangedError",
    "Label",
    "MarketEvent",
    "MissingResultError",
    "OccupiedError",
    "Outcome",
    "OutcomesExpiredError",
    "Record",
    "Recorder",
    "RecordingError",
    "Refusal",
    "RefusalReason",
    "ServiceError",
    "read_feed",
    "read_recording",
]
