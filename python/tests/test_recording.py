"""Records a real cluster's feed, and checks the file in Python and with `bilbrook verify`."""

import asyncio
import contextlib
import os
import signal
import struct
import subprocess
import zlib
from collections.abc import Iterator
from dataclasses import replace
from pathlib import Path

import pytest
from test_cluster import (
    PROJECT_DIRECTORY,
    Cluster,
    run_cluster,
    run_test,
    submit_until_acknowledged,
)

from bilbrook import Credentials, Gateway, Recorder, RecordingError, read_feed, read_recording
from bilbrook.credentials import Endpoint
from bilbrook.recorder import select_endpoint


def run_command(*arguments: object) -> subprocess.CompletedProcess[str]:
    command = [PROJECT_DIRECTORY / "bin/bilbrook", *map(str, arguments)]
    return subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    """Sequence number 1 is an order, and 2 a private result for the firm `fund`."""
    directory = tmp_path_factory.mktemp("recording") / "cluster"
    with run_cluster(directory) as running_cluster:
        options = ("--config", directory / "cluster.toml", "--output-directory", directory)
        for firm, role in (("fund", "results"), ("engine", "publisher")):
            run_command("firm", "add", firm, "--roles", role, *options).check_returncode()

        async def submit_records() -> None:
            async with Gateway(running_cluster.credentials) as gateway:
                await submit_until_acknowledged(gateway, b"BUY 5")
            credentials = Credentials.load(directory / "engine.credentials")
            async with Gateway(credentials, is_publisher=True) as publisher:
                await publisher.submit_result(b"FILL 5", recipient="fund")

        run_test(submit_records())
        yield running_cluster


async def record_feed(credentials: Credentials, path: Path, first: int, last: int) -> None:
    feed = read_feed(credentials, first, includes_ordering=True)
    async with Recorder(credentials, path) as recorder, contextlib.aclosing(feed):
        async for delivery in feed:
            await recorder.record_delivery(delivery)
            if delivery.position.next_sequence > last:
                return


def read_payloads(path: Path, credentials: Credentials) -> list[bytes]:
    is_results_only = credentials.firm == "fund"
    batches = read_recording(path, credentials.ca_certificate, includes_ordering=is_results_only)
    return [record.payload for batch in batches for record in batch.records]


def replace_text(path: Path, text: bytes, replacement: bytes) -> None:
    """Replaces text of the same length, and recomputes the checksums."""
    content = bytearray(path.read_bytes().replace(text, replacement))
    position = 20
    while position < len(content):
        end = position + 32 + sum(struct.unpack_from("<II8xI", content, position + 12))
        struct.pack_into("<I", content, position + 8, zlib.crc32(content[position + 12 : end]))
        position = end
    path.write_bytes(content)


@pytest.mark.parametrize(
    ("firm", "first", "expected_payloads"),
    [("demo", 1, [b"BUY 5", b""]), ("fund", 1, [b"", b"FILL 5"]), ("fund", 2, [b"FILL 5"])],
)
def test_both_clients_accept_a_recording_and_reject_its_edit(
    cluster: Cluster, tmp_path: Path, firm: str, first: int, expected_payloads: list[bytes]
) -> None:
    file = cluster.credentials_file.with_stem(firm)
    credentials, path, java_path = Credentials.load(file), tmp_path / "python", tmp_path / "java"

    run_test(record_feed(credentials, path, first, 2))
    run_command("tail", "--credentials", file, "--from", first, "--to=2", "--record", java_path)

    assert read_payloads(path, credentials) == expected_payloads
    assert read_payloads(java_path, credentials) == expected_payloads
    result = run_command("verify", path, "--ca", file)
    assert result.returncode == 0, result.stdout
    payload = max(expected_payloads)
    replace_text(path, payload, payload.replace(b"5", b"9"))
    with pytest.raises(RecordingError, match=r"signs other bytes|does not have the commitment"):
        read_payloads(path, credentials)
    assert run_command("verify", path).returncode == 1


def test_rejects_unsigned_batches_and_another_authority(cluster: Cluster, tmp_path: Path) -> None:
    path = tmp_path / "recording"
    run_test(record_feed(cluster.credentials, path, 1, 2))
    other_ca = Credentials.load(
        PROJECT_DIRECTORY / "server/src/test/stored/0.3.0/demo.credentials"
    ).ca_certificate

    with pytest.raises(RecordingError, match="is not signed under"):
        next(read_recording(path, other_ca))
    with pytest.raises(RecordingError, match="by one of signers"):
        next(read_recording(path, cluster.credentials.ca_certificate, signers=["replica-9"]))
    replicas = [name for name in cluster.process_ids if name.startswith("replica")]
    assert next(read_recording(path, cluster.credentials.ca_certificate, signers=replicas))
    path.write_bytes(path.read_bytes()[:-1])
    with pytest.raises(RecordingError, match="unsigned"):
        read_payloads(path, cluster.credentials)


def test_reads_the_ordering_feed_only_on_request(cluster: Cluster, tmp_path: Path) -> None:
    credentials = Credentials.load(cluster.credentials_file.with_stem("fund"))
    run_test(record_feed(credentials, tmp_path / "recording", 1, 2))

    with pytest.raises(RecordingError, match="is of the ordering feed"):
        next(read_recording(tmp_path / "recording", credentials.ca_certificate))


def test_rejects_signed_batches_that_do_not_continue(cluster: Cluster, tmp_path: Path) -> None:
    path = tmp_path / "recording"
    run_test(record_feed(cluster.credentials, path, 1, 2))
    content = path.read_bytes()
    path.write_bytes(content + content[20 + 32 + struct.unpack_from("<I", content, 48)[0] :])

    with pytest.raises(RecordingError, match="does not continue"):
        read_payloads(path, cluster.credentials)


def test_warns_and_then_signs_on_relay_that_its_credentials_lack(
    cluster: Cluster, tmp_path: Path, caplog: pytest.LogCaptureFixture
) -> None:
    current, path = cluster.credentials, tmp_path / "recording"
    outdated = replace(current, relays=(replace(current.relays[0], node="relay-9"),))

    async def record_two_batches() -> None:
        feed = read_feed(current, 1)
        async with Recorder(outdated, path) as recorder, contextlib.aclosing(feed):
            await recorder.record_delivery(replace(await anext(feed), advertised_relays=()))
            while "The recording is unsigned from batch" not in caplog.text:
                await asyncio.sleep(0.05)
            await recorder.record_delivery(await anext(feed))

    run_test(record_two_batches())

    assert len(list(read_recording(path, current.ca_certificate))) == 2


def test_tries_each_node_before_its_next_worker() -> None:
    endpoints = [Endpoint(f"relay-{1 + port // 4}", "host", port) for port in range(1, 5)]

    assert [select_endpoint(endpoints, index).port for index in range(7)] == [1, 4, 2, 4, 3, 4, 1]


def test_reads_recording_without_roles_only_with_signers() -> None:
    directory = PROJECT_DIRECTORY / "server/src/test/stored/0.4.0"
    path = directory / "feed.recording"
    ca_certificate = Credentials.load(directory / "demo.credentials").ca_certificate

    assert list(read_recording(path, ca_certificate, signers=[f"replica-{n}" for n in (1, 2, 3)]))
    with pytest.raises(RecordingError, match="name the replicas in signers"):
        next(read_recording(path, ca_certificate))


def test_signs_the_live_feed_across_a_relay_kill(cluster: Cluster, tmp_path: Path) -> None:
    credentials, path = cluster.credentials, tmp_path / "recording"
    batch_numbers = []

    async def record_live_feed() -> None:
        feed = read_feed(credentials, includes_events=True)
        async with Recorder(credentials, path) as recorder, contextlib.aclosing(feed):
            async for delivery in feed:
                await recorder.record_delivery(delivery)
                batch_numbers.append(delivery.batch.batch_number)
                if len(batch_numbers) == 4:
                    os.kill(cluster.process_ids[credentials.relays[0].node], signal.SIGKILL)
                elif len(batch_numbers) == 8:
                    return

    run_test(record_live_feed())

    batches = read_recording(path, credentials.ca_certificate)
    assert [batch.batch_number for batch in batches] == batch_numbers
    result = run_command("verify", path, "--ca", cluster.credentials_file)
    assert result.returncode == 0, result.stdout
