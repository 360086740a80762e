"""The exchange's signature of consecutive batches."""

import hashlib
import struct
from collections.abc import Collection, Iterable
from typing import NamedTuple

from cryptography import x509
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec

from bilbrook.wire import unpack_checked

_SIGNATURE_CONTEXT = b"bilbrook checkpoint 1"
_RANGE = struct.Struct("<qqq?")
_FIELDS = struct.Struct(_RANGE.format + "32sH")
_SIGNED_LENGTH = _FIELDS.size - 2


class BatchRange(NamedTuple):
    """The batches that a checkpoint covers, and an earlier batch's model unless that is 0."""

    first_batch_number: int
    last_batch_number: int
    model_version: int
    is_ordering_only: bool

    def encode(self) -> bytes:
        return _RANGE.pack(*self)


class Checkpoint:
    """Raises ServiceError if `encoded` is truncated."""

    def __init__(self, encoded: bytes) -> None:
        *fields, self._digest, self._signature_length = unpack_checked(_FIELDS.format, encoded)
        self.batch_range = BatchRange(*fields)
        self._encoded = encoded

    def signs_digests(self, digests: Iterable[bytes]) -> bool:
        """`digests` are the SHA-256 of the model, if the range has one, and of each batch."""
        return bool(hashlib.sha256(b"".join(digests)).digest() == self._digest)

    def is_signed_under(
        self, ca_certificate: bytes, signers: Collection[str] | None = None
    ) -> bool:
        """Ignores the expiry of both certificates, which a recording outlives.

        `signers`, unless None, has the accepted common names.
        """
        certificate_offset = _FIELDS.size + self._signature_length
        try:
            signer = x509.load_der_x509_certificate(self._encoded[certificate_offset:])
            ca = x509.load_der_x509_certificate(ca_certificate)
            _verify_signature(ca, signer.signature, signer.tbs_certificate_bytes)
            _verify_signature(
                signer,
                self._encoded[_FIELDS.size : certificate_offset],
                _SIGNATURE_CONTEXT + self._encoded[:_SIGNED_LENGTH],
            )
        except (InvalidSignature, UnsupportedAlgorithm, ValueError, x509.InvalidVersion):
            return False
        names = signer.subject.get_attributes_for_oid(x509.NameOID.COMMON_NAME)
        return signers is None or any(name.value in set(signers) for name in names)


def _verify_signature(certificate: x509.Certificate, signature: bytes, data: bytes) -> None:
    key = certificate.public_key()
    if not isinstance(key, ec.EllipticCurvePublicKey):
        raise InvalidSignature
    key.verify(signature, data, ec.ECDSA(hashes.SHA256()))
