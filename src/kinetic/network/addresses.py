"""Parsing of network addresses and store URLs, and discovery of this machine's reachable address."""

import ipaddress
import socket
from contextlib import suppress
from typing import NamedTuple
from urllib.parse import urlsplit

import psutil

from kinetic.errors import ConfigError

_ETCD_DEFAULT_PORT = 2379
_STORE_URL_EXAMPLE = "etcd://host1:2379,host2:2379,host3:2379/job"


class StoreUrl(NamedTuple):
    uses_tls: bool
    endpoints: list[tuple[str, int]]
    job_name: str


def format_address(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


def parse_address(address: str, default_port: int | None = None) -> tuple[str, int]:
    """Split "host:port" or "[IPv6 address]:port". Raise ValueError if `address` is malformed."""
    parts = urlsplit(f"//{address}")
    port = default_port if parts.port is None else parts.port
    if not parts.hostname or not port or parts.netloc != address or " " in address:
        raise ValueError(f"expected host:port, got {address!r}")
    parts.hostname.encode("idna")  # Rejects empty and overlong labels, as the resolver would.
    return parts.hostname, port


def parse_store_url(url: str) -> StoreUrl:
    if "@" in url:
        raise ConfigError("The store URL must not contain '@': set the etcd user name and password separately.")
    scheme, _, remainder = url.strip().partition("://")
    authority, _, path = remainder.partition("/")
    job_name = path.strip("/")
    if scheme not in ("etcd", "etcds"):
        raise ConfigError(f"The store URL {url!r} must start with etcd:// or etcds://, as in {_STORE_URL_EXAMPLE}.")
    if not job_name:
        raise ConfigError(f"The store URL {url!r} must end with a job name, as in {_STORE_URL_EXAMPLE}.")
    try:
        endpoints = [parse_address(address.strip(), _ETCD_DEFAULT_PORT) for address in authority.split(",")]
    except ValueError as error:
        raise ConfigError(f"The store URL {url!r} has an invalid endpoint: {error}.") from error
    return StoreUrl(scheme == "etcds", endpoints, job_name)


def is_loopback_host(host: str) -> bool:
    """Return whether `host` is "localhost" or a literal loopback address. Names are not resolved."""
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def find_advertised_host(store_url: str) -> str:
    """Return the local IP address that routes to the store's endpoints. No packet is sent to them.

    The result is a loopback address only if the URL names loopback explicitly or the machine has no other address.
    """
    endpoints = parse_store_url(store_url).endpoints
    source_hosts = [source for host, port in endpoints for source in _find_source_hosts(host, port)]
    if not source_hosts:
        raise ConfigError(f"No endpoint of the store {store_url!r} can be resolved and routed to from this machine.")
    for source_host in source_hosts:
        if not is_loopback_host(source_host):
            return source_host
    if all(is_loopback_host(host) for host, _ in endpoints):
        return source_hosts[0]
    # The store runs on this machine and /etc/hosts maps its name to loopback, but other machines may use that name.
    return _find_interface_host() or source_hosts[0]


def find_failure_domain(store_url: str) -> str:
    """Return a name that all workers of this machine share. The address distinguishes machines with one host name."""
    return f"{socket.gethostname()}/{_find_interface_host() or find_advertised_host(store_url)}"


def _find_source_hosts(host: str, port: int) -> list[str]:
    """Return the source address of the route to each address of `host`, IPv4 first."""
    try:
        candidates = socket.getaddrinfo(host, port, type=socket.SOCK_DGRAM)
    except socket.gaierror:
        return []
    source_hosts = []
    for family, socket_type, _, _, socket_address in sorted(candidates, key=lambda candidate: candidate[0]):
        with suppress(OSError), socket.socket(family, socket_type) as probe:
            probe.connect(socket_address)  # On a UDP socket this only selects a route.
            source_hosts.append(probe.getsockname()[0])
    return source_hosts


def _find_interface_host() -> str | None:
    """Return the IPv4 address of the first running interface that is neither loopback nor link-local."""
    statistics = psutil.net_if_stats()
    for name, addresses in psutil.net_if_addrs().items():
        for entry in addresses:
            if entry.family == socket.AF_INET and name in statistics and statistics[name].isup:
                address = ipaddress.ip_address(entry.address)
                if not address.is_loopback and not address.is_link_local:
                    return entry.address
    return None
