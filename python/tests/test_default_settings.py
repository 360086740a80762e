"""Runs the client against real processes with the default settings, which `local` widens."""

import asyncio
import re
from collections.abc import Iterator

import pytest
from test_cluster import Cluster, collect_payloads, run_cluster, run_documented_example, run_test

from bilbrook import Acknowledgement, Gateway, Outcome

ORDERS_PER_SERIES = 20


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    directory = tmp_path_factory.mktemp("defaults") / "cluster"
    cluster_file = directory / "cluster.toml"
    with run_cluster(directory):
        tables = re.split(r"(?m)^(?=\[)", cluster_file.read_text())
    default_tables = [table for table in tables if not re.match(r"\[(ingress|sequencer)]", table)]
    assert len(default_tables) == len(tables) - 2
    cluster_file.write_text("".join(default_tables))
    with run_cluster(directory) as running_cluster:
        yield running_cluster


def test_documented_example_runs(cluster: Cluster) -> None:
    assert "b'buy 5 MW'" in run_documented_example(cluster)


def test_acknowledges_whole_series_and_places_no_refused_order(cluster: Cluster) -> None:
    """A stall of the test's host refuses orders, so series are submitted until one is complete."""

    async def submit_series(gateway: Gateway, first_index: int) -> dict[bytes, Outcome]:
        futures = {}
        for index in range(first_index, first_index + ORDERS_PER_SERIES):
            futures[b"%d" % index] = gateway.submit(b"%d" % index)
            await asyncio.sleep(0.002)
        return {payload: await future for payload, future in futures.items()}

    async def check() -> None:
        outcomes: dict[bytes, Outcome] = {}
        async with Gateway(cluster.credentials, 1) as gateway:
            while True:
                series = await submit_series(gateway, len(outcomes))
                outcomes |= series
                if all(isinstance(outcome, Acknowledgement) for outcome in series.values()):
                    break
        expected = {
            outcome.sequence: payload
            for payload, outcome in outcomes.items()
            if isinstance(outcome, Acknowledgement)
        }
        assert list(expected) == sorted(expected)
        last_payload = expected[max(expected)]
        assert await collect_payloads(cluster.credentials, min(expected), last_payload) == expected

    run_test(check())
