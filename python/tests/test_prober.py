"""Clock probes on a host whose clocks the test moves."""

import time

import pytest

from bilbrook.wire import Prober


def test_signals_each_step_once_and_no_stall(monkeypatch: pytest.MonkeyPatch) -> None:
    monotonic_ns = 100 * 10**9
    offset_ns = 1_800_000_000 * 10**9
    stall_ns = 0

    def read_real_time_ns() -> int:
        nonlocal monotonic_ns
        monotonic_ns += stall_ns
        return monotonic_ns + offset_ns

    monkeypatch.setattr(time, "monotonic_ns", lambda: monotonic_ns)
    monkeypatch.setattr(time, "time_ns", read_real_time_ns)
    prober = Prober(None)
    step_counts = []
    for step_ns, next_stall_ns in [(0, 0), (0, 3_000_000), (-500_000, 0), (0, 0), (10**9, 0)]:
        offset_ns += step_ns
        stall_ns = next_stall_ns
        step_counts.append(prober.sample_probe()[-1])

    assert step_counts == [0, 0, 1, 1, 2]
