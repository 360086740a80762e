"""Checks the client against the test vectors of the protocol documents."""

import re
from pathlib import Path

from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from bilbrook import Acknowledgement, Label, Record, Refusal, RefusalReason, relay_session
from bilbrook import gateway_messages as messages
from bilbrook.batch import Ciphertext, decode_batch
from bilbrook.results import decode_attached_results
from bilbrook.wire import Probe, decode_message

DOCS_DIRECTORY = Path(__file__).parents[2] / "docs"


def read_vector(protocol: str, name: str) -> bytes:
    text = (DOCS_DIRECTORY / f"reference/{protocol}-protocol.md").read_text()
    return bytes.fromhex(re.findall(f"```hex {name}\n(.*?)```", text, re.DOTALL)[0])


def read_key_vector() -> relay_session.Key:
    encoded = read_vector("feed", "Key")[4:]
    message = decode_message(relay_session.SCHEMA_ID, encoded, relay_session.VERSION)
    return relay_session.decode_key(message)


def test_encodes_logons() -> None:
    logon = messages.encode_logon(
        "acme", "t0", 7, 258, 1, epoch=0, is_publisher=False, receipt="r1"
    )

    assert logon == read_vector("gateway", "Logon")
    assert relay_session.encode_logon("acme", "t0") == read_vector("feed", "Logon")


def test_encodes_standby() -> None:
    standby = messages.encode_standby("acme", "t0", 7, is_publisher=False, is_preferred=True)

    assert standby == read_vector("gateway", "Standby")


def test_encodes_standby_of_standby_publisher() -> None:
    standby = messages.encode_standby(
        "acme", "t0", 7, is_publisher=True, is_preferred=True, is_conditional=True
    )

    assert standby == read_vector("gateway", "ConditionalStandby")


def test_encodes_lease_renewal() -> None:
    assert messages.encode_lease_renewal("t0", 7, 258, 1) == read_vector("gateway", "LeaseRenewal")


def test_encodes_frame() -> None:
    probe = Probe(1100, 50, 900, 20, -1, 0)

    frame = messages.encode_frames(1, 0, 1000, probe, [messages.Order(1005, b"hi")])

    assert frame == read_vector("gateway", "Frame")


def test_decodes_outcomes() -> None:
    message = decode_message(
        messages.SCHEMA_ID, read_vector("gateway", "Outcomes")[4:], messages.SCHEMA_VERSION
    )

    blocks = messages.decode_outcome_blocks(message.data)

    assert [block.get_outcome(each) for block in blocks for each in block.sequences] == [
        Acknowledgement(1, 100, 40_000),
        Acknowledgement(2, 103, 40_000),
        Refusal(3, RefusalReason.WINDOW_CLOSED),
    ]


def test_decrypts_and_decodes_batch() -> None:
    ciphertext = decode_message(
        relay_session.SCHEMA_ID, read_vector("feed", "Ciphertext")[4:], relay_session.VERSION
    )
    key = read_key_vector()

    plaintext = Ciphertext(ciphertext.data).decrypt_batch(key.key, key.digest)

    assert (key.batch_number, key.release_time_ns, key.flags) == (5, 2000, 1)
    assert plaintext == read_vector("feed", "Batch")
    assert decode_batch(plaintext).records == (
        Record(100, 7, False, 1005, 40_000, b"hi"),
        Record(101, 9, True, 1000, 0, b"ok"),
    )


def test_decodes_packed_batch() -> None:
    batch = decode_batch(read_vector("feed", "PackedBatch"))

    assert (batch.batch_number, batch.epoch, batch.previous_hash) == (5, 6, 11)
    assert batch.records == (
        Record(100, 7, False, 1005, 40_000, b"hi"),
        Record(101, 8, False, 998, 25_000, b"a"),
        Record(102, 7, False, 1030, 40_000, b"xyz"),
        Record(103, 9, True, 1000, 0, b"ok"),
    )


def test_rejects_other_batch_with_valid_tag() -> None:
    key = read_key_vector()
    other_batch = read_vector("feed", "Batch").replace(b"hi", b"no")
    substitute = Ciphertext(AESGCM(key.key).encrypt(bytes(12), other_batch, None))

    assert substitute.decrypt_batch(key.key, key.digest) is None


def test_decodes_labelled_results() -> None:
    snapshot, hidden = decode_batch(read_vector("feed", "LabelledBatch")).records
    (attached,) = decode_attached_results(read_vector("feed", "AttachedRecord"))

    assert (snapshot.payload, hidden.payload) == (b"ok", b"")
    assert snapshot.label == Label("Q48", None, False, True, True, True, 7, 95)
    label = Label(None, "acme", True, False, False, False, 3, 90, hidden.label.commitment)
    assert attached == (101, 9, label, b"fill")
