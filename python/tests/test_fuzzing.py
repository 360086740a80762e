"""Each parser accepts a mutated input, or raises its documented error."""

import collections
import itertools
import random
from collections.abc import Callable
from pathlib import Path

import pytest
from test_vectors import read_key_vector, read_vector

from bilbrook import Credentials, ServiceError, relay_session
from bilbrook import gateway_messages as messages
from bilbrook.batch import Ciphertext, decode_batch
from bilbrook.wire import decode_message, encode_message, encode_text

CASE_COUNT = 2000


def mutate_input(valid_input: bytes, generator: random.Random) -> bytes:
    mutated = bytearray(valid_input)
    for _ in range(generator.randint(1, 3)):
        mutated[generator.randrange(len(mutated))] = generator.choice(
            [0, 255, generator.randrange(256), generator.choice(valid_input)]
        )
    is_truncated = generator.randrange(5) == 0
    return bytes(mutated[: generator.randrange(len(mutated))] if is_truncated else mutated)


def fuzz_parser(
    valid_input: bytes, parser: Callable[[bytes], object], expected_type: type[Exception]
) -> None:
    parser(valid_input)
    generator = random.Random(1)
    error_count = 0
    for _ in range(CASE_COUNT):
        try:
            parser(mutate_input(valid_input, generator))
        except expected_type as error:
            assert str(error)
            error_count += 1
    assert error_count > CASE_COUNT // 10


def read_batch_vector() -> bytes:
    ciphertext = decode_message(
        relay_session.SCHEMA_ID, read_vector("feed", "Ciphertext")[4:], relay_session.VERSION
    )
    key = read_key_vector()
    return Ciphertext(ciphertext.data).decrypt_batch(key.key, key.digest)


def test_decodes_mutated_outcomes() -> None:
    def decode_outcomes(data: bytes) -> None:
        blocks = messages.decode_outcome_blocks(
            decode_message(messages.SCHEMA_ID, data, messages.SCHEMA_VERSION).data
        )
        outcomes = (block.get_outcome(each) for block in blocks for each in block.sequences)
        # One refusal block can cover 2**31 orders.
        collections.deque(itertools.islice(outcomes, 100))

    fuzz_parser(read_vector("gateway", "Outcomes")[4:], decode_outcomes, ServiceError)


def test_decodes_mutated_fields_and_text() -> None:
    def decode_disconnect(data: bytes) -> None:
        message = decode_message(messages.SCHEMA_ID, data, messages.SCHEMA_VERSION)
        message.unpack_fields("B")
        message.decode_text()

    disconnect = encode_message(messages.SCHEMA_ID, messages.DISCONNECT, b"\5", encode_text("stop"))
    fuzz_parser(disconnect[4:], decode_disconnect, ServiceError)


def test_decodes_mutated_batch() -> None:
    fuzz_parser(read_batch_vector(), decode_batch, ServiceError)


def test_decodes_mutated_packed_batch() -> None:
    fuzz_parser(read_vector("feed", "PackedBatch"), decode_batch, ServiceError)


def test_rejects_batch_with_truncated_payload() -> None:
    with pytest.raises(ServiceError, match="payloads end at"):
        decode_batch(read_batch_vector()[:-1])


def test_loads_mutated_credentials(tmp_path: Path) -> None:
    def load_credentials(data: bytes) -> None:
        file = tmp_path / "credentials"
        file.write_bytes(data)
        Credentials.load(file)

    text = b"version=1\nfirm=a\ntoken=t\nca_certificate=AAEC\ngateway_ids=1,2\n"
    fuzz_parser(text + b"ingresses=i z host 1\nrelays=r z host 2\n", load_credentials, ValueError)
