"""The late mark counts from the earliest time at which another firm can have the batch."""

import struct
from dataclasses import replace

import pytest
from test_vectors import read_key_vector

from bilbrook import ServiceError, relay_session
from bilbrook.wire import Message


@pytest.fixture(autouse=True)
def freeze_wall_offset(monkeypatch: pytest.MonkeyPatch) -> None:
    """The real reading varies by the time between its two clocks."""
    monkeypatch.setattr(relay_session, "measure_wall_offset_ns", lambda: (0, 0))


@pytest.mark.parametrize(("max_lead_ns", "is_late"), [(0, False), (600, False), (601, True)])
def test_adds_max_lead_to_lag(
    monkeypatch: pytest.MonkeyPatch, max_lead_ns: int, is_late: bool
) -> None:
    monkeypatch.setattr(relay_session, "read_raw_clock_ns", lambda: 0)
    key = replace(read_key_vector(), flags=0, max_lead_ns=max_lead_ns)
    session = relay_session.RelaySession()
    session._spread_target_ns = 2000
    session._probe_arrivals_ns.append((0, key.release_time_ns + 1400))

    assert session.is_late(key) == is_late


def test_rejects_key_without_max_lead() -> None:
    with pytest.raises(ServiceError, match="malformed message"):
        relay_session.decode_key(Message(6, bytes(105), b"", 0))


def test_discards_bound_from_before_forward_step(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(relay_session, "read_raw_clock_ns", lambda: 0)
    key = replace(read_key_vector(), flags=0, max_lead_ns=0)
    session = relay_session.RelaySession()
    session._spread_target_ns = 2000
    session._probe_arrivals_ns.append((0, key.release_time_ns - 50_000))
    session._record_relay_time(key.release_time_ns)
    assert session.is_late(key)

    session._probe_arrivals_ns.append((0, key.release_time_ns + 2001))
    assert session.is_late(key)

    session._probe_arrivals_ns.append((0, key.release_time_ns + 2000))
    assert not session.is_late(key)


@pytest.mark.parametrize("has_raw_clock", [True, False])
def test_allows_for_slew_without_raw_clock(
    monkeypatch: pytest.MonkeyPatch, has_raw_clock: bool
) -> None:
    """A clock that is slowed by 1/12 advances by 33 ms in 36 ms."""
    monkeypatch.setattr(relay_session, "HAS_RAW_CLOCK", has_raw_clock)
    monkeypatch.setattr(relay_session, "read_raw_clock_ns", lambda: 33_000_000)
    key = replace(read_key_vector(), flags=0, max_lead_ns=0)
    session = relay_session.RelaySession()
    session._spread_target_ns = 2_000_000
    session._probe_arrivals_ns.append((0, key.release_time_ns - 33_000_000))

    assert session.is_late(key) != has_raw_clock


def test_follows_backward_step_only_if_it_lasts(monkeypatch: pytest.MonkeyPatch) -> None:
    """At 1 s the relay's time steps back by 10 s, as after a suspension of its host."""
    now_ns = 0
    monkeypatch.setattr(relay_session, "read_raw_clock_ns", lambda: now_ns)
    key = replace(read_key_vector(), flags=0, max_lead_ns=0)
    session = relay_session.RelaySession()
    session._spread_target_ns = 2_000_000
    late_marks = []
    for second in range(9):
        now_ns = second * 10**9
        relay_time_ns = 10**18 + now_ns - (10**10 if second else 0)
        session._probe_arrivals_ns.append((now_ns, relay_time_ns))
        session._record_relay_time(relay_time_ns)
        late_marks.append(session.is_late(replace(key, release_time_ns=relay_time_ns)))

    assert late_marks == [False] + [True] * 5 + [False] * 3


def test_marks_queued_batches_after_suspension(monkeypatch: pytest.MonkeyPatch) -> None:
    """The raw clock stands still for 800 ms, between the second probe and its echo."""
    offset_ns, suspended_ns = 0, 800_000_000
    monkeypatch.setattr(relay_session, "read_raw_clock_ns", lambda: 0)
    monkeypatch.setattr(relay_session, "measure_wall_offset_ns", lambda: (offset_ns, offset_ns))
    key = replace(read_key_vector(), flags=0, max_lead_ns=0)
    session = relay_session.RelaySession()
    session._spread_target_ns = 2_000_000
    session._probe_arrivals_ns.append((0, key.release_time_ns))
    session._probe_times_ns.append((7, 0))
    # An earlier backward step of the wall clock must not hide it.
    offset_ns -= 10 * suspended_ns
    assert not session.is_late(key)

    offset_ns += suspended_ns

    assert session.is_late(key)
    echo = Message(7, struct.pack("<qqq", 0, 7, key.release_time_ns), b"", 0)
    session._record_relay_state(echo, 0)
    assert len(session._probe_arrivals_ns) == 2
    assert session.is_late(key)
    assert not session.is_late(replace(key, release_time_ns=key.release_time_ns + suspended_ns))
