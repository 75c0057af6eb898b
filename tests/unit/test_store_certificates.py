from contextlib import closing, suppress

from kinetic.errors import StoreUnavailableError
from tests.cluster.support import wait_until
from tests.etcd import EtcdCluster, create_etcd_certificates


def test_open_store_adopts_certificates_that_were_renewed_in_place(tmp_path):
    def read_records():
        with suppress(StoreUnavailableError):
            return store.get_records(["key"])

    with EtcdCluster(tmp_path, uses_tls=True) as cluster, closing(cluster.open_store()) as store:
        assert store.swap_record("key", 0, b"value")
        cluster.stop_member(0)
        create_etcd_certificates(tmp_path)
        cluster.start_member(0)
        assert wait_until(read_records)["key"].value == b"value"
