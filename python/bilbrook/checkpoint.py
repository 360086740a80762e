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
_ROLE_URI_PREFIX = "urn:bilbrook:role:"
_REPLICA_URI = _ROLE_URI_PREFIX + "replica"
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
        self,
        ca_certificate: bytes,
        signers: Collection[str] | None = None,
        *,
        accepts_unstated_role: bool = False,
    ) -> bool:
        """Ignores the expiry of both certificates, which a recording outlives.

        `signers`, unless None, has the accepted common names. A certificate must state the role
        replica. One without a role, as of 0.4.0, needs `signers` or `accepts_unstated_role`.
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
            role_uris = _read_role_uris(signer)
        except (InvalidSignature, UnsupportedAlgorithm, ValueError, x509.InvalidVersion):
            return False
        if role_uris - {_REPLICA_URI}:
            return False
        if signers is None:
            return bool(role_uris) or accepts_unstated_role
        names = signer.subject.get_attributes_for_oid(x509.NameOID.COMMON_NAME)
        return any(name.value in set(signers) for name in names)


def _read_role_uris(certificate: x509.Certificate) -> set[str]:
    try:
        names = certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName).value
    except x509.ExtensionNotFound:
        return set()
    uris = names.get_values_for_type(x509.UniformResourceIdentifier)
    return {uri for uri in uris if uri.startswith(_ROLE_URI_PREFIX)}


def _verify_signature(certificate: x509.Certificate, signature: bytes, data: bytes) -> None:
    key = certificate.public_key()
    if not isinstance(key, ec.EllipticCurvePublicKey):
        raise InvalidSignature
    key.verify(signature, data, ec.ECDSA(hashes.SHA256()))
