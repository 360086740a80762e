"""Runs the vectors that the Java selector also runs."""

import json
from collections import Counter
from pathlib import Path
from typing import Any

import pytest

from bilbrook.credentials import Endpoint
from bilbrook.endpoint_selector import EndpointSelector, SelectorSettings, ServerProgress

VECTORS = json.loads(
    (Path(__file__).parents[2] / "protocol/vectors/endpoint-selector.json").read_text()
)
MILLISECOND_NS = 1_000_000
STATUS_INTERVAL_MS = 50


def parse_endpoint(text: str) -> Endpoint:
    address, _, port = text.partition(":")
    node, _, host = address.partition("@")
    return Endpoint(node, host or node, int(port or 1))


class ActionRecorder:
    def __init__(self) -> None:
        self.time_ms = 0
        self.actions: list[str] = []

    def open_connection(self, endpoint: Endpoint) -> None:
        self.record_action("open", endpoint)

    def close_connection(self, endpoint: Endpoint, reason: str) -> None:
        self.record_action("close", endpoint)

    def start_session(self, endpoint: Endpoint, reason: str) -> None:
        self.record_action("start", endpoint)

    def stop_session(self, endpoint: Endpoint) -> None:
        self.record_action("stop", endpoint)

    def record_action(self, name: str, endpoint: Endpoint) -> None:
        host = "" if endpoint.host == endpoint.node else f"@{endpoint.host}"
        port = "" if endpoint.port == 1 else f":{endpoint.port}"
        self.actions.append(f"{self.time_ms} {name} {endpoint.node}{host}{port}")


def create_selector(endpoints: list[str], key: str, recorder: ActionRecorder) -> EndpointSelector:
    durations_ns = (value * MILLISECOND_NS for value in VECTORS["settings"].values())
    settings = SelectorSettings(key, *durations_ns)
    return EndpointSelector([parse_endpoint(it) for it in endpoints], settings, recorder, 0)


def apply_event(selector: EndpointSelector, event: dict[str, Any], time_ms: int) -> None:
    now_ns = time_ms * MILLISECOND_NS
    endpoint = parse_endpoint(event.get("endpoint", ""))
    match event["event"]:
        case "status":
            position_ns = event.get("positionMs", time_ms - event.get("lagMs", 0)) * MILLISECOND_NS
            progress = ServerProgress(event.get("epoch", 1), event.get("term", 1), position_ns)
            selector.on_status(endpoint, progress, event.get("isDraining", False), now_ns)
        case "frameProgress":
            selector.on_frame_progress(event["sentSequence"], event["receivedSequence"], now_ns)
        case "closed" | "workerFull":
            selector.on_closed(endpoint, event["event"] == "workerFull", now_ns)
        case "endpoints":
            selector.on_endpoints([parse_endpoint(it) for it in event["endpoints"]], now_ns)
        case "impaired":
            selector.on_impaired(endpoint, now_ns)
        case "statusOverdue":
            selector.on_status_overdue(endpoint)
        case "switchFailed":
            selector.on_switch_failed(endpoint, now_ns)
        case "timestamp":
            selector.on_timestamp(endpoint, now_ns - event["delayMs"] * MILLISECOND_NS, now_ns)
        case "pathTolerance":
            selector.on_path_tolerance(endpoint, event["toleranceMs"] * MILLISECOND_NS)
        case "local":
            selector.on_locality(endpoint, is_local=True)
        case "silence":
            selector.on_silence(endpoint)
        case "returnRequested":
            selector.on_return_requested(endpoint)
        case "sessionStarted":
            selector.on_session_started(endpoint, now_ns)
        case _:
            raise ValueError(f"unknown event {event}")


@pytest.mark.parametrize("case", VECTORS["cases"], ids=lambda case: case["name"])
def test_performs_expected_actions(case: dict[str, Any]) -> None:
    recorder = ActionRecorder()
    selector = create_selector(case["endpoints"], case.get("spreadKey", ""), recorder)
    due_ns = 0
    for time_ms in range(case["endMs"] + 1):
        recorder.time_ms, now_ns = time_ms, time_ms * MILLISECOND_NS
        for event in case["events"]:
            end_ms = event.get("untilMs", event["atMs"])
            if time_ms in range(event["atMs"], end_ms + 1, STATUS_INTERVAL_MS):
                apply_event(selector, event, time_ms)
                due_ns = now_ns + selector.do_work(now_ns)
        if now_ns >= due_ns:
            due_ns = now_ns + selector.do_work(now_ns)

    assert recorder.actions == case["actions"]


def test_standbys_spread_over_other_nodes() -> None:
    nodes = [f"edge-{index}" for index in range(80)]
    standby_counts: Counter[str] = Counter()
    for firm_index in range(1000):
        recorder = ActionRecorder()
        selector = create_selector(nodes, f"firm-{firm_index}", recorder)
        selector.do_work(0)
        selector.on_status(parse_endpoint("edge-0"), ServerProgress(1, 1, 0), False, 0)
        selector.do_work(0)
        selector.do_work(500 * MILLISECOND_NS)
        assert recorder.actions[:2] == ["0 open edge-0", "0 start edge-0"]
        standby_counts[recorder.actions[2]] += 1

    assert len(standby_counts) == 79
    assert max(standby_counts.values()) < 30
