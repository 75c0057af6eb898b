import socket
from types import SimpleNamespace

import psutil
import pytest

from kinetic.errors import ConfigError
from kinetic.network import addresses
from kinetic.network.addresses import (
    StoreUrl,
    find_advertised_host,
    format_address,
    parse_address,
    parse_store_url,
)


@pytest.fixture
def source_hosts(monkeypatch):
    """Replace name resolution and routing with a table from store host to source addresses."""
    table = {}
    monkeypatch.setattr(addresses, "_find_source_hosts", lambda host, _: table.get(host, []))
    return table


def test_store_url_accepts_default_ports_ipv6_and_spaces():
    expected = StoreUrl(True, [("first", 2379), ("::1", 12379)], "job")
    assert parse_store_url("etcds://first, [::1]:12379/job/") == expected


@pytest.mark.parametrize("host", ["localhost", "127.0.0.1", "::1"])
def test_address_round_trip(host):
    assert parse_address(format_address(host, 80)) == (host, 80)


def test_explicit_loopback_store_advertises_loopback():
    assert find_advertised_host("etcd://127.0.0.1:2379/job") == "127.0.0.1"


def test_route_to_a_remote_member_is_preferred_over_loopback(source_hosts):
    source_hosts.update(local=["127.0.0.1"], remote=["192.0.2.7"])
    assert find_advertised_host("etcd://local,unresolved,remote/job") == "192.0.2.7"


def test_store_name_that_resolves_to_loopback_advertises_an_interface(source_hosts, monkeypatch):
    source_hosts.update(local=["127.0.0.1"])
    hosts = {"lo": "127.0.0.1", "down": "192.0.2.6", "eth0": "192.0.2.7"}
    interfaces = {name: [SimpleNamespace(family=socket.AF_INET, address=host)] for name, host in hosts.items()}
    monkeypatch.setattr(psutil, "net_if_addrs", lambda: interfaces)
    monkeypatch.setattr(psutil, "net_if_stats", lambda: {name: SimpleNamespace(isup=name != "down") for name in hosts})
    assert find_advertised_host("etcd://local/job") == "192.0.2.7"


def test_unresolvable_store_is_refused(source_hosts):
    with pytest.raises(ConfigError, match="unresolved"):
        find_advertised_host("etcd://unresolved/job")
