"""Clock probes on a host whose clocks the test moves."""

import time

import pytest

from bilbrook import wire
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
        step_counts.append(prober.sample_probe().step_count)

    assert step_counts == [0, 0, 1, 1, 2]


def script_clock_reads(monkeypatch: pytest.MonkeyPatch, reads: list[tuple[int, int]]) -> None:
    """`reads` has the `(stall_ns, offset_ns)` of each call of `time.time_ns`."""
    monotonic_ns = 0
    remaining_reads = iter(reads)

    def read_real_time_ns() -> int:
        nonlocal monotonic_ns
        stall_ns, offset_ns = next(remaining_reads)
        monotonic_ns += stall_ns
        return monotonic_ns + offset_ns

    monkeypatch.setattr(time, "monotonic_ns", lambda: monotonic_ns)
    monkeypatch.setattr(time, "time_ns", read_real_time_ns)
    monkeypatch.setattr(wire, "read_raw_clock_ns", lambda: monotonic_ns)


@pytest.mark.parametrize(
    "stalls_ns", [[0], [3_000_000, 0], [3_000_000, 500_000, 0], [3_000_000, 5_000, 500_000]]
)
def test_probe_has_fastest_clock_read(
    monkeypatch: pytest.MonkeyPatch, stalls_ns: list[int]
) -> None:
    script_clock_reads(monkeypatch, [(stall_ns, 0) for stall_ns in stalls_ns])
    prober = Prober(None)
    prober.record_timestamp(1, 0)

    probe = prober.sample_probe()

    assert probe.reading_ns - probe.monotonic_ns == min(stalls_ns)
    assert (probe.held_ns, probe.step_count) == (probe.monotonic_ns, 0)


def test_probe_has_no_reading_from_before_signalled_step(monkeypatch: pytest.MonkeyPatch) -> None:
    script_clock_reads(monkeypatch, [(5_000, 0), (9_000, 10**9), (7_000, 10**9)])

    probe = Prober(None).sample_probe()

    assert (probe.reading_ns - probe.monotonic_ns, probe.step_count) == (10**9 + 7_000, 1)


def test_measures_held_time_on_raw_clock(monkeypatch: pytest.MonkeyPatch) -> None:
    raw_time_ns = 1200
    monkeypatch.setattr(wire, "read_raw_clock_ns", lambda: raw_time_ns)
    monkeypatch.setattr(time, "monotonic_ns", lambda: raw_time_ns * 13 // 12)
    prober = Prober(None)
    prober.record_timestamp(1, time.monotonic_ns())
    raw_time_ns = 3600

    probe = prober.sample_probe()

    assert (probe.raw_monotonic_ns, probe.monotonic_ns, probe.held_ns) == (3600, 3900, 2400)
