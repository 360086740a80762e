"""A feed leaves a relay whose data connection brings no authenticated, fresh message."""

import asyncio
import json
import struct
import time
from pathlib import Path
from typing import Any

import pytest
from test_relay_changes import ScriptedRelay, read_batch_during
from test_vectors import read_vector

from bilbrook import relay_session
from bilbrook.data_validator import DataValidator
from bilbrook.relay_session import encode_feed_message

VECTORS = json.loads(
    (Path(__file__).parents[2] / "protocol/vectors/data-validator.json").read_text()
)
CIPHERTEXT = 5


@pytest.mark.parametrize("steps", VECTORS["ciphertexts"], ids=str)
def test_limits_ciphertext_that_is_progress(steps: list[Any]) -> None:
    validator = DataValidator()
    for step in steps:
        if step is None:
            validator.record_authentic_progress()
        else:
            assert validator.add_ciphertext(step[0]) == step[1]


@pytest.mark.parametrize("nonces", VECTORS["nonces"], ids=str)
def test_refuses_nonce_that_does_not_rise(nonces: list[int]) -> None:
    validator = DataValidator()
    for nonce in nonces[:-1]:
        validator.check_nonce(nonce)

    with pytest.raises(ConnectionError):
        validator.check_nonce(nonces[-1])


@pytest.mark.parametrize(("length", "has_later_keys"), [(99, False), (99_000, False), (99, True)])
def test_leaves_relay_without_next_key(length: int, has_later_keys: bool) -> None:
    async def script(preferred: ScriptedRelay, backup: ScriptedRelay) -> None:
        await asyncio.sleep(3)
        send_sealed = preferred._send_sealed
        preferred._send_sealed = lambda _: None
        key = bytearray(read_vector("feed", "Key"))
        for batch_number in range(6, 46):
            block = struct.pack("<q", batch_number)
            preferred._send_data(encode_feed_message(CIPHERTEXT, block, bytes(length)))
            if has_later_keys and batch_number > 6:
                key[4 + 32 : 4 + 40] = block
                send_sealed(bytes(key))
            await asyncio.sleep(0.05)

        assert backup.subscription_count == 1

    read_batch_during(script)


def test_leaves_relay_whose_heartbeat_is_repeated() -> None:
    async def script(preferred: ScriptedRelay, backup: ScriptedRelay) -> None:
        await asyncio.sleep(3)
        preferred.nonce_step = 0
        await asyncio.sleep(0.5)

        assert backup.subscription_count == 1

    read_batch_during(script)


def test_leaves_relay_whose_heartbeats_are_held_back(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(relay_session, "read_raw_clock_ns", lambda: int(time.monotonic() * 1e9))

    async def script(preferred: ScriptedRelay, backup: ScriptedRelay) -> None:
        await asyncio.sleep(3)
        send_sealed, held_messages = preferred._send_sealed, []
        preferred._send_sealed = held_messages.append
        for index in range(8):
            await asyncio.sleep(0.5)
            send_sealed(held_messages[index])

        assert backup.subscription_count == 1

    read_batch_during(script)
