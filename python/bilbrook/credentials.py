"""The credentials file that the exchange gives a firm."""

import base64
import ssl
from dataclasses import dataclass, field
from pathlib import Path

FORMAT_VERSION = "1"


@dataclass(frozen=True)
class Endpoint:
    """A worker of a service node; `node` is the name in its certificate."""

    node: str
    host: str
    port: int


class _ResumingContext(ssl.SSLContext):
    """Offers the last established connection's session, for which asyncio has no parameter."""

    _previous: ssl.SSLObject | None = None
    _established: ssl.SSLObject | None = None

    def wrap_bio(
        self,
        incoming: ssl.MemoryBIO,
        outgoing: ssl.MemoryBIO,
        server_side: bool = False,
        server_hostname: str | bytes | None = None,
        session: ssl.SSLSession | None = None,
    ) -> ssl.SSLObject:
        # Reading the session of an incomplete handshake raises ValueError.
        if self._previous and self._previous.version():
            self._established = self._previous
        session = self._established.session if self._established else session
        self._previous = super().wrap_bio(incoming, outgoing, server_side, server_hostname, session)
        return self._previous


@dataclass(frozen=True)
class Credentials:
    """A firm's identity, and the service's endpoints in the firm's order of preference."""

    firm: str
    token: str = field(repr=False)
    ca_certificate: bytes = field(repr=False)
    gateway_ids: tuple[int, ...]
    ingresses: tuple[Endpoint, ...]
    relays: tuple[Endpoint, ...]

    @staticmethod
    def load(path: str | Path) -> "Credentials":
        """Reads a credentials file; raises ValueError if it is malformed or of another version."""
        try:
            lines = Path(path).read_text(encoding="utf-8-sig").splitlines()
            pairs = (line.partition("=") for line in lines if not line.lstrip().startswith("#"))
            values = {key.strip(): value.strip() for key, _, value in pairs}
            if values["version"] != FORMAT_VERSION:
                raise ValueError(f"version is {values['version']}, expected {FORMAT_VERSION}")
            return Credentials(
                firm=values["firm"],
                token=values["token"],
                ca_certificate=base64.b64decode(values["ca_certificate"], validate=True),
                gateway_ids=tuple(map(int, _split_list(values["gateway_ids"]))),
                ingresses=tuple(map(parse_endpoint, _split_list(values["ingresses"]))),
                relays=tuple(map(parse_endpoint, _split_list(values["relays"]))),
            )
        except KeyError as error:
            raise ValueError(f"{path}: key {error.args[0]} is missing") from None
        except ValueError as error:
            raise ValueError(f"{path} is not a valid credentials file: {error}") from error

    def create_tls_context(self) -> ssl.SSLContext:
        """Returns a TLS 1.3 context that trusts only the cluster CA.

        The caller checks the node name, which need not be a valid host name. Each connection
        resumes the TLS session of the previous one, so use one context for each node.
        """
        context = _ResumingContext(ssl.PROTOCOL_TLS_CLIENT)
        context.load_verify_locations(cadata=self.ca_certificate)
        context.minimum_version = ssl.TLSVersion.TLSv1_3
        context.check_hostname = False
        return context


def _split_list(value: str) -> list[str]:
    return value.split(",") if value else []


def parse_endpoint(value: str) -> Endpoint:
    fields = value.split()
    if len(fields) != 4:
        raise ValueError(f"expected 'node zone host port', but got {value!r}")
    node, _zone, host, port = fields
    return Endpoint(node, host, int(port))
