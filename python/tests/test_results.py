"""Private results, topics and snapshots, against a real local cluster."""

import asyncio
import contextlib
import subprocess
from collections.abc import AsyncGenerator, Iterator

import pytest
from test_cluster import PROJECT_DIRECTORY, run_cluster, run_test

from bilbrook import (
    Acknowledgement,
    Credentials,
    Delivery,
    EventKind,
    Gateway,
    HistoryChangedError,
    Label,
    MissingResultError,
    OccupiedError,
    Record,
    Refusal,
    RefusalReason,
    participant,
    read_feed,
)
from bilbrook.relay_session import Key, RelaySession
from bilbrook.results import AttachedResult, StreamChecker

Firms = dict[str, Credentials]


@pytest.fixture(scope="module")
def firms(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Firms]:
    directory = tmp_path_factory.mktemp("results") / "cluster"
    with run_cluster(directory) as cluster:
        for name, roles in (("engine", "publisher"), ("acme", "participant")):
            command = [str(PROJECT_DIRECTORY / "bin/bilbrook"), "firm", "add", name]
            subprocess.check_call([*command, "--roles", roles], cwd=directory)
        yield {"demo": cluster.credentials} | {
            name: Credentials.load(directory / f"{name}.credentials") for name in ("engine", "acme")
        }


async def read_records(feed: AsyncGenerator[Delivery, None], last: int) -> list[Record]:
    records: list[Record] = []
    async with contextlib.aclosing(feed):
        async for delivery in feed:
            records += delivery.records
            if delivery.position.next_sequence > last:
                break
    return records


def test_each_firm_reads_its_view(firms: Firms) -> None:
    async def publish_and_read() -> None:
        async with Gateway(firms["engine"], is_publisher=True) as engine:
            futures = [
                engine.submit_snapshot_part(b"old", "Q48", is_first=True, is_last=True),
                engine.submit_snapshot_part(b"book", "Q49", is_first=True, is_last=True),
                engine.submit_result(b"early", topic="Q48"),
                engine.submit_snapshot_part(b"bids", "Q48", is_first=True, is_last=False),
                engine.submit_snapshot_part(b"asks", "Q48", is_first=False, is_last=True),
                engine.submit_result(b"fill", recipient="acme"),
                engine.submit_result(b"other", topic="Q50"),
                engine.submit_result(b"lost", recipient="nobody"),
                engine.submit_result(b"trade", topic="Q48"),
            ]
            first, *_, refusal, last = [await future for future in futures]
        assert refusal == Refusal(8, RefusalReason.UNKNOWN_RECIPIENT)
        assert isinstance(first, Acknowledgement) and isinstance(last, Acknowledgement)

        own = await read_records(read_feed(firms["acme"], first.sequence), last.sequence)
        other = await read_records(read_feed(firms["demo"], first.sequence), last.sequence)
        assert (own[5].payload, own[5].label.recipient) == (b"fill", "acme")
        assert other[5].payload == b""
        assert other[5].label == Label(is_private=True, commitment=own[5].label.commitment)
        assert own[:5] + own[6:] == other[:5] + other[6:]
        assert (own[7].label.topic, own[7].label.stream_sequence) == ("Q48", 5)

        selected = await read_records(
            read_feed(firms["acme"], topics=["Q48", "Q49"], from_snapshot=True), last.sequence
        )
        assert selected == [own[index] for index in (1, 3, 4, 5, 7)]

    run_test(publish_and_read())


def test_resumes_start_at_snapshots_without_older_results(firms: Firms) -> None:
    async def publish_and_read() -> None:
        async with Gateway(firms["engine"], is_publisher=True) as engine:
            for payload, topic in ((b"a", "A"), (b"old", "B"), (b"b", "B")):
                last = await engine.submit_snapshot_part(
                    payload, topic, is_first=True, is_last=True
                )
        assert isinstance(last, Acknowledgement)
        await read_records(read_feed(firms["demo"], last.sequence), last.sequence)
        feed = read_feed(firms["demo"], topics=["A", "B"], from_snapshot=True)
        async with contextlib.aclosing(feed):
            first = await anext(feed)

        resumed = read_feed(firms["demo"], topics=["A", "B"], position=first.position)
        records = [*first.records, *await read_records(resumed, last.sequence)]
        assert [record.payload for record in records] == [b"a", b"b"]
        position = first.position._replace(epoch=first.position.epoch + 1)
        with pytest.raises(HistoryChangedError, match="may be lost"):
            await anext(read_feed(firms["demo"], topics=["A", "B"], position=position))

    run_test(publish_and_read())


def test_omits_events_that_precede_record_before_start(firms: Firms) -> None:
    async def publish_and_read() -> None:
        feed = read_feed(firms["demo"], includes_events=True)
        async with Gateway(firms["engine"], is_publisher=True) as engine, contextlib.aclosing(feed):
            delivery = await anext(feed)
            while not (delivery.events and len(delivery.records) > 1):
                for _ in range(2):
                    engine.submit_result(b"update", topic="E")
                delivery = await anext(feed)

        for index, expected_events in ((0, delivery.events), (1, ())):
            sequence = delivery.records[index].sequence
            feed = read_feed(firms["demo"], sequence, topics=["E"], includes_events=True)
            async with contextlib.aclosing(feed):
                while not (resumed := await anext(feed)).records:
                    pass
            assert resumed.events == expected_events

    run_test(publish_and_read())


def test_detects_missing_result() -> None:
    def create_result(sequence: int, previous_sequence: int) -> AttachedResult:
        return AttachedResult(sequence, 0, Label("A", previous_sequence=previous_sequence), b"")

    checker = StreamChecker("acme")
    checker.check_results([create_result(12, 9), create_result(15, 12)], start_sequence=10)

    with pytest.raises(MissingResultError, match="result 20 follows result 17 of topic A"):
        checker.check_results([create_result(20, 17)], start_sequence=10)
    with pytest.raises(MissingResultError):
        StreamChecker("acme").check_results([create_result(12, 10)], start_sequence=10)


def test_standby_does_not_fence_live_publisher(firms: Firms) -> None:
    async def log_on_twice() -> None:
        async with Gateway(firms["engine"], is_publisher=True) as engine:
            standby = Gateway(firms["engine"], is_publisher=True, is_standby=True)
            with pytest.raises(OccupiedError):
                await standby.__aenter__()
            assert set(standby.advertised_ingresses) == set(firms["engine"].ingresses)
            assert isinstance(await engine.submit(b"still live"), Acknowledgement)

    run_test(log_on_twice())


def test_reads_events_and_cancel_only_mark(firms: Firms) -> None:
    async def submit_and_read() -> None:
        async with Gateway(firms["demo"]) as gateway:
            while isinstance(outcome := await gateway.submit(b"c", is_cancel_only=True), Refusal):
                await asyncio.sleep(0.01)
        records: list[Record] = []
        feed = read_feed(firms["acme"], outcome.sequence, includes_events=True)
        async with contextlib.aclosing(feed):
            async for delivery in feed:
                if records and not delivery.records:
                    assert [event.kind for event in delivery.batch.events] == [EventKind.TIME]
                    break
                records += delivery.records
        assert [(record.payload, record.is_cancel_only) for record in records] == [(b"c", True)]

    run_test(submit_and_read())


def test_decides_late_mark_after_decoding_results(
    firms: Firms, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Each decoding takes a batch past the spread target."""
    decoded_batch_numbers: set[int] = set()
    attach_results = participant._ResultView.attach_results

    def attach_results_slowly(
        view: participant._ResultView, delivery: Delivery, key: Key, start_sequence: int
    ) -> Delivery:
        decoded_batch_numbers.add(key.batch_number)
        return attach_results(view, delivery, key, start_sequence)

    monkeypatch.setattr(participant._ResultView, "attach_results", attach_results_slowly)
    monkeypatch.setattr(
        RelaySession, "is_late", lambda _, key: key.batch_number in decoded_batch_numbers
    )

    async def read_first_delivery() -> None:
        async with Gateway(firms["engine"], is_publisher=True) as engine:
            outcome = await engine.submit_result(b"trade", topic="Q51")
        assert isinstance(outcome, Acknowledgement)
        async with contextlib.aclosing(read_feed(firms["demo"], outcome.sequence)) as feed:
            assert (await anext(feed)).is_late

    run_test(read_first_delivery())
