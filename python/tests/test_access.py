"""A cluster with TLS and tokens."""

import copy
import multiprocessing
import pickle
from concurrent.futures import ProcessPoolExecutor

import pytest

import shoal
from cluster import BIN, run


@pytest.mark.parametrize("same_host", [True, False])
def test_a_token_gives_its_rights_and_no_more(
    files, reference, tmp_path, monkeypatch, start_cluster, same_host
):
    keys = tmp_path / "keys"
    run(BIN / "shoal", "keys", "--out", keys)
    tokens = {path.stem: path.read_text().strip() for path in keys.glob("*.token")}
    with monkeypatch.context() as admin:
        admin.setenv("SHOAL_TLS_CA", str(keys / "ca.pem"))
        admin.setenv("SHOAL_TOKEN", tokens["admin"])
        cluster = start_cluster(1, "--keys", keys / "server").load(files)

    def connect(token):
        return cluster.connect(token=token, tls_ca=keys / "ca.pem", same_host=same_host)

    for token in (None, "wrong"):
        with pytest.raises(shoal.Unauthorized):
            connect(token)
    reader = copy.deepcopy(copy.copy(connect(tokens["read"])))
    for holder in (reader, reader.snapshot(), shoal.Loader(reader, [3], [1])):
        saved = pickle.dumps(holder)
        assert tokens["read"].encode() not in saved
        with pytest.raises(shoal.Unauthorized):
            pickle.loads(saved)
        with monkeypatch.context() as other:
            other.setenv("SHOAL_TOKEN", tokens["read"])
            assert type(pickle.loads(saved)) is type(holder)
    with ProcessPoolExecutor(
        1, multiprocessing.get_context("spawn"), reader.degree, ([1],)
    ) as pool:
        assert pool.submit(reader.snapshot().degree, [1]).result() == reader.degree([1])
    reference.check(next(iter(shoal.Loader(reader, [3], [1]))), [1], [3])
    assert tokens["read"] not in repr(reader)
    with pytest.raises(shoal.Unauthorized):
        reader.write(src=[1], dst=[2])
    assert connect(tokens["write"]).write(src=[1], dst=[2]).epoch == 2
