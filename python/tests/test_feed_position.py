"""A saved position, and the vectors of its topic starts that the Java client also runs."""

import json
import pickle
from pathlib import Path
from typing import Any

import pytest

from bilbrook import FeedPosition
from bilbrook.feed_position import TopicStarts
from bilbrook.results import encode_topics

VECTORS = json.loads((Path(__file__).parents[2] / "protocol/vectors/topic-starts.json").read_text())


@pytest.mark.parametrize("vector", VECTORS["cases"], ids=str)
def test_keeps_starts_until_last_is_passed(vector: dict[str, Any]) -> None:
    starts = TopicStarts(vector["text"], vector["topics"], 1)

    expected = vector["text"] if vector["isPending"] else ""
    assert starts.get_pending_starts(vector["nextSequence"]) == expected


@pytest.mark.parametrize("text", VECTORS["malformed"])
def test_rejects_malformed_starts(text: str) -> None:
    with pytest.raises(ValueError, match="TOPIC=SEQUENCE"):
        TopicStarts(text, ["A"], 1)


@pytest.mark.parametrize("items", [(1, 2, 3, 4), (1, 2, 3, 4, "A=7")])
def test_position_survives_serialization(items: tuple[Any, ...]) -> None:
    position = FeedPosition(*items)

    assert position == items
    assert FeedPosition(*json.loads(json.dumps(position))) == items
    assert FeedPosition(**json.loads(json.dumps(position._asdict()))) == items
    assert FeedPosition._make(items)._replace(epoch=3) == items
    assert pickle.loads(pickle.dumps(position)) == items


def test_refuses_topic_that_was_decoded_in_wrong_charset() -> None:
    with pytest.raises(ValueError, match="wrong charset"):
        encode_topics(["Z\ufffdrich"])
    with pytest.raises(ValueError, match="byte-order mark"):
        encode_topics(["\ufeffQ48"])
