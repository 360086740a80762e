"""Runs the client against a real local cluster."""

import asyncio
import contextlib
import dataclasses
import os
import re
import signal
import subprocess
import sys
import time
from collections.abc import Coroutine, Iterator
from pathlib import Path

import pytest

from bilbrook import (
    Acknowledgement,
    Credentials,
    Gateway,
    Outcome,
    ServiceError,
    read_feed,
    relay_session,
)
from bilbrook.wire import Connection

PROJECT_DIRECTORY = Path(__file__).parents[2]
TEST_TIMEOUT_S = 120
# Includes the build, if bin/bilbrook finds the jars out of date.
START_TIMEOUT_S = 600


@dataclasses.dataclass(frozen=True)
class Cluster:
    credentials_file: Path
    credentials: Credentials
    process_ids: dict[str, int]


@contextlib.contextmanager
def run_cluster(directory: Path) -> Iterator[Cluster]:
    """Runs `bilbrook local`, which creates a cluster unless `directory` has one."""
    command = [PROJECT_DIRECTORY / "bin/bilbrook", "local", "--directory", directory]
    output_file = directory.with_suffix(".log")
    with output_file.open("w") as stream, subprocess.Popen(command, stdout=stream) as process:
        try:
            deadline_s = time.monotonic() + START_TIMEOUT_S
            while "is ready" not in (output := output_file.read_text()):
                assert process.poll() is None, f"exit status {process.returncode}: {output}"
                assert time.monotonic() < deadline_s, f"not ready in {START_TIMEOUT_S} s: {output}"
                time.sleep(0.1)
            process_ids = {name: int(pid) for name, pid in re.findall(r"(\S+) +pid (\d+)", output)}
            file = directory / "demo.credentials"
            yield Cluster(file, Credentials.load(file), process_ids)
        finally:
            process.terminate()


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with run_cluster(tmp_path_factory.mktemp("python") / "cluster") as running_cluster:
        yield running_cluster


def run_test(coroutine: Coroutine[None, None, None]) -> None:
    asyncio.run(asyncio.wait_for(coroutine, TEST_TIMEOUT_S))


def test_resumes_tls_session(cluster: Cluster) -> None:
    credentials, relay = cluster.credentials, cluster.credentials.relays[0]
    tls = (credentials.create_tls_context(), relay.node)

    async def connect_three_times() -> None:
        for index in range(3):
            control = await Connection.open(relay_session.SCHEMA_ID, relay.host, relay.port, tls)
            control.send(relay_session.encode_logon(credentials.firm, credentials.token, True))
            await control.receive(None, relay_session.VERSION)
            assert control._writer.get_extra_info("ssl_object").session_reused == (index > 0)
            control.close()

    run_test(connect_three_times())


async def submit_until_acknowledged(gateway: Gateway, payload: bytes) -> Acknowledgement:
    while not isinstance(outcome := await gateway.submit(payload), Acknowledgement):
        await asyncio.sleep(0.01)
    return outcome


async def collect_payloads(credentials: Credentials, first: int, end: bytes) -> dict[int, bytes]:
    payloads = {}
    async with contextlib.aclosing(read_feed(credentials, first)) as feed:
        async for delivery in feed:
            for record in delivery.batch.records:
                assert record.sequence not in payloads
                payloads[record.sequence] = record.payload
                if record.payload == end:
                    return payloads
    raise AssertionError("the feed ended")


def run_documented_example(cluster: Cluster) -> str:
    page = (PROJECT_DIRECTORY / "docs/clients/python.md").read_text()
    example = re.findall("```python\n(.*?)```", page, re.DOTALL)[0]
    return subprocess.check_output(
        [sys.executable, "-c", example, cluster.credentials_file],
        cwd=PROJECT_DIRECTORY / "python",
        text=True,
        timeout=TEST_TIMEOUT_S,
    )


def test_documented_example_runs(cluster: Cluster) -> None:
    assert "b'buy 5 MW'" in run_documented_example(cluster)


def test_receives_live_batch_on_time(cluster: Cluster) -> None:
    async def check() -> None:
        async def submit_orders(gateway: Gateway) -> None:
            while True:
                await gateway.submit(b"live")
                await asyncio.sleep(0.005)

        async with Gateway(cluster.credentials, 0) as gateway:
            submitter = asyncio.create_task(submit_orders(gateway))
            async with contextlib.aclosing(read_feed(cluster.credentials)) as feed:
                # A batch that only publishes a model has no records.
                delivery = await anext(
                    item async for item in feed if item.batch.records and not item.is_late
                )
            submitter.cancel()
        assert delivery.batch.records[0].payload == b"live"

    run_test(check())


def test_sends_orders_while_caller_blocks_event_loop(cluster: Cluster) -> None:
    async def check() -> None:
        async with Gateway(cluster.credentials) as gateway:
            futures = []
            for _ in range(100):
                futures.append(gateway.submit(b"blocking"))
                time.sleep(0.002)
            # If nothing were sent before the loop runs again, every window would have closed.
            time.sleep(0.2)
            outcomes = await asyncio.gather(*futures)
        assert any(isinstance(outcome, Acknowledgement) for outcome in outcomes)

    run_test(check())


def test_next_client_receives_recent_outcomes_unasked(cluster: Cluster) -> None:
    async def check() -> None:
        async with Gateway(cluster.credentials) as gateway:
            expected = [await asyncio.wait_for(gateway.submit(b"recent"), 60) for _ in range(20)]
        received: list[Outcome] = []
        async with Gateway(cluster.credentials, on_missed_outcome=received.append):
            assert received[-20:] == expected

    run_test(check())


def test_reads_confirmed_outcomes_from_log(cluster: Cluster) -> None:
    async def check() -> None:
        gateway = Gateway(
            cluster.credentials,
            on_outcome=lambda outcome: gateway.confirm_outcomes(outcome.gateway_sequence),
        )
        async with gateway:
            first = gateway.next_gateway_sequence
            expected = [await gateway.submit(b"confirmed") for _ in range(50)]
        unconfirmed: list[Outcome] = []
        async with Gateway(cluster.credentials, on_outcome=unconfirmed.append):
            assert unconfirmed == expected[-1:]
        stored: list[Outcome] = []
        async with Gateway(cluster.credentials, outcomes_from=first, on_outcome=stored.append):
            assert stored == expected

    run_test(check())


def test_reports_wrong_token_and_position_beyond_end(cluster: Cluster) -> None:
    async def check() -> None:
        wrong = dataclasses.replace(cluster.credentials, token="wrong")
        with pytest.raises(ServiceError, match="token"):
            await Gateway(wrong, 0).__aenter__()
        with pytest.raises(ServiceError):
            await anext(read_feed(wrong))
        with pytest.raises(ServiceError, match="1000000000"):
            await anext(read_feed(cluster.credentials, 10**9))

    run_test(check())


def test_ingress_accepts_standby_connection_and_logon_on_it(cluster: Cluster) -> None:
    async def check() -> None:
        async with Gateway(cluster.credentials) as gateway:
            await submit_until_acknowledged(gateway, b"before")
            connector = gateway._connector
            while len(links := [it for it in connector._links.values() if it.server_status]) < 2:
                await asyncio.sleep(0.01)
            standby = next(it for it in links if it is not connector._active)

            connector._active.connection.close()

            await submit_until_acknowledged(gateway, b"after")
            assert standby.has_logon

    run_test(check())


def test_feed_holds_exactly_the_acknowledged_orders_across_node_failures(cluster: Cluster) -> None:
    credentials = cluster.credentials

    async def check() -> None:
        async with Gateway(credentials, 1) as gateway:
            first = (await submit_until_acknowledged(gateway, b"start")).sequence
            reader = asyncio.create_task(collect_payloads(credentials, first, b"end"))
            futures: dict[bytes, asyncio.Future[Outcome]] = {}
            for index in range(600):
                if index == 300:
                    for endpoint in (credentials.ingresses[0], credentials.relays[0]):
                        os.kill(cluster.process_ids[endpoint.node], signal.SIGKILL)
                payload = b"%d " % index * (index % 200 + 1)
                futures[payload] = gateway.submit(payload)
                await asyncio.sleep(0.002)
            last = (await submit_until_acknowledged(gateway, b"end")).sequence
        expected = {first: b"start", last: b"end"} | {
            outcome.sequence: payload
            for payload, future in futures.items()
            if isinstance(outcome := future.result(), Acknowledgement)
        }
        assert len(expected) > 2
        assert await reader == expected
        assert await collect_payloads(credentials, first, b"end") == expected

    run_test(check())
