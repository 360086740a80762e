"""A connection accepts exactly the node that its certificate names, whatever that name's form."""

import asyncio
import contextlib
import datetime
import ssl
from pathlib import Path
from unittest import mock

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from bilbrook import Credentials
from bilbrook.wire import Connection


def create_certificate(node: str, path: Path) -> str:
    """Writes a self-signed certificate with its key to `path`, and returns the certificate."""
    key = ec.generate_private_key(ec.SECP256R1())
    name = x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, node)])
    validity = (datetime.datetime(2020, 1, 1), datetime.datetime(2120, 1, 1))
    certificate = (
        x509.CertificateBuilder(name, name, key.public_key(), 1, *validity)
        .add_extension(x509.SubjectAlternativeName([x509.DNSName(node)]), critical=False)
        .sign(key, hashes.SHA256())
        .public_bytes(serialization.Encoding.PEM)
    )
    key_text = key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )
    path.write_bytes(certificate + key_text)
    return certificate.decode()


async def open_connection(path: Path, ca_certificate: str, expected_node: str) -> None:
    """Like the nodes, the server rejects a server name that is not a host name."""
    server_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    server_context.load_cert_chain(path)
    server_context.sni_callback = lambda _socket, name, _context: (
        ssl.ALERT_DESCRIPTION_ILLEGAL_PARAMETER if name and "_" in name else None
    )
    context = Credentials.create_tls_context(mock.Mock(ca_certificate=ca_certificate))
    writers = []
    server = await asyncio.start_server(
        lambda _, writer: writers.append(writer), "127.0.0.1", 0, ssl=server_context
    )
    try:
        port = server.sockets[0].getsockname()[1]
        (await Connection.open(0, "127.0.0.1", port, (context, expected_node))).close()
    finally:
        server.close()
        for writer in writers:
            writer.transport.abort()


@pytest.mark.parametrize("node", ["ingress-1", "ingress_1", "10.0.0.5"])
def test_accepts_only_expected_node_and_issuer(node: str, tmp_path: Path) -> None:
    path = tmp_path / "node.pem"
    certificate = create_certificate(node, path)

    asyncio.run(open_connection(path, certificate, node))

    with pytest.raises(ssl.SSLCertVerificationError, match="ingress-2"):
        asyncio.run(open_connection(path, certificate, "ingress-2"))
    with pytest.raises(ssl.SSLCertVerificationError):
        asyncio.run(open_connection(path, create_certificate(node, tmp_path / "other.pem"), node))


def test_resumes_session_after_unanswered_handshakes(tmp_path: Path) -> None:
    certificate = create_certificate("a", tmp_path / "node.pem")
    context = Credentials.create_tls_context(mock.Mock(ca_certificate=certificate))
    server_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    server_context.load_cert_chain(tmp_path / "node.pem")

    def run_handshake(is_answered: bool) -> ssl.SSLObject:
        replies, requests = ssl.MemoryBIO(), ssl.MemoryBIO()
        client = context.wrap_bio(replies, requests)
        server = server_context.wrap_bio(requests, replies, server_side=True)
        for peer in (client, server, client, server, client) if is_answered else (client,):
            with contextlib.suppress(ssl.SSLWantReadError):
                peer.read()
        return client

    for is_resumption_expected in (False, True, True):
        run_handshake(is_answered=False)
        run_handshake(is_answered=False)
        client = run_handshake(is_answered=True)
        assert (client.version(), client.session_reused) == ("TLSv1.3", is_resumption_expected)
