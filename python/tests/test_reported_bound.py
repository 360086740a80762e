"""A reported bound may be a float, such as 50e3."""

import pytest

from bilbrook import gateway_messages as messages
from bilbrook.wire import Prober, decode_message


@pytest.mark.parametrize(("bound_ns", "expected_ns"), [(50e3, 50_000), (1000.25, 1001)])
def test_frame_has_float_bound_rounded_up(bound_ns: float, expected_ns: int) -> None:
    probe = Prober(bound_ns).sample_probe()

    frames = messages.encode_frames(1, 0, probe.reading_ns, probe, [])

    frame = decode_message(messages.SCHEMA_ID, frames[4:], messages.SCHEMA_VERSION)
    assert frame.unpack_fields("56xq") == (expected_ns,)
