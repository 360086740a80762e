"""Asyncio clients of the Bilbrook sequencer, written from its protocol documents."""

from bilbrook.batch import Batch, Record
from bilbrook.credentials import Credentials
from bilbrook.gateway import Gateway
from bilbrook.gateway_messages import Acknowledgement, Outcome, Refusal, RefusalReason
from bilbrook.participant import Delivery, read_feed
from bilbrook.wire import ServiceError

__all__ = [
    "Acknowledgement",
    "Batch",
    "Credentials",
    "Delivery",
    "Gateway",
    "Outcome",
    "Record",
    "Refusal",
    "RefusalReason",
    "ServiceError",
    "read_feed",
]
