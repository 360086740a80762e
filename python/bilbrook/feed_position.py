"""A saved point in the feed."""

import re
from collections.abc import Collection, Iterable
from typing import Any, NamedTuple, Self

_TOPIC_START = re.compile(r"([^,]+)=([0-9]{1,18})")


class _BatchPosition(NamedTuple):
    next_batch_number: int
    next_sequence: int
    epoch: int
    hash: int


class FeedPosition(_BatchPosition):
    """A point between two batches of one history. Save all its items to resume with `read_feed`.

    It is a tuple of four integers. While a feed that started at snapshots has not passed all of
    them, the text `topic_starts` is a fifth item.
    """

    __slots__ = ()

    def __new__(
        cls,
        next_batch_number: int,
        next_sequence: int,
        epoch: int,
        hash: int,
        topic_starts: str = "",
    ) -> Self:
        items = (next_batch_number, next_sequence, epoch, hash)
        return tuple.__new__(cls, (*items, topic_starts) if topic_starts else items)

    @property
    def topic_starts(self) -> str:
        """The sequence number at which each topic starts, as in `Q48=7,Q49=12`, or empty."""
        return "".join(self[4:])

    @classmethod
    def _make(cls, iterable: Iterable[Any]) -> Self:  # type: ignore[override]
        return cls(*iterable)

    def _asdict(self) -> dict[str, Any]:
        return dict(zip((*self._fields, "topic_starts"), self, strict=False))

    def _replace(self, **changes: int | str) -> Self:
        return type(self)(**self._asdict() | changes)

    __replace__ = _replace

    def __repr__(self) -> str:
        fields = ", ".join(f"{name}={value!r}" for name, value in self._asdict().items())
        return f"FeedPosition({fields})"


class TopicStarts:
    """The sequence number before which each selected topic's results are discarded."""

    def __init__(self, text: str, topics: Collection[str], epoch: int) -> None:
        """`text` is a `FeedPosition.topic_starts` that was located in `epoch`."""
        self.epoch = epoch
        self._text = text
        sequences: dict[str | None, int] = {}
        for entry in text.split(",") if text else ():
            if not (fields := _TOPIC_START.fullmatch(entry)):
                raise ValueError(
                    f"topic_starts has the entry {entry[:80]!r}, expected TOPIC=SEQUENCE"
                )
            sequences[fields[1]] = int(fields[2])
        self._sequences = sequences
        self._max_sequence = max((self.get_start(topic) for topic in topics), default=0)

    def get_start(self, topic: str | None) -> int:
        return self._sequences.get(topic, 0)

    def get_pending_starts(self, next_sequence: int) -> str:
        """Returns the `topic_starts` of the position before `next_sequence`."""
        return self._text if self._max_sequence >= next_sequence else ""
