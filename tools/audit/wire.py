"""Writes and samples through the gRPC calls of graph.proto, without Shoal's client."""

import sys
import time
from pathlib import Path
from types import SimpleNamespace

import grpc
import numpy as np

import shoal

sys.path.append(str(Path(__file__).parents[2] / "crates/protocol/proto"))
messages, services = grpc.protos_and_services("graph.proto")
KINDS = {
    messages.Failure.KIND_UNAVAILABLE: "Unavailable",
    messages.Failure.KIND_UNKNOWN_NODE: "UnknownNode",
    messages.Failure.KIND_INVALID_ARGUMENT: "InvalidArgument",
    messages.Failure.KIND_ERASED: "Erased",
}


def error_of(error, otherwise):
    """The error that Shoal's client would raise, or `otherwise` if the call has no known kind."""
    details = dict(error.trailing_metadata() or ()).get("grpc-status-details-bin", b"")
    failure = messages.Failure.FromString(details)
    fields = {"ids": list(failure.ids), "partitions": list(failure.partitions)}
    return type(KINDS.get(failure.kind, otherwise), (shoal.Error,), fields)(error.details())


class Gateways:
    """Stands in for a graph's `write` and `sample`. Each call goes to a random server."""

    def __init__(self, address, rng):
        options = [("grpc.max_reconnect_backoff_ms", 500), ("grpc.enable_http_proxy", 0)]
        channels = [grpc.insecure_channel(server, options) for server in address.split(",")]
        self.stubs, self.rng = [services.GraphStub(channel) for channel in channels], rng
        self.epoch, self.headers = 0, ()

    def write(self, timeout, x=None, **parts):
        if "edge_attr" in parts:
            parts["edge_attr"] = parts["edge_attr"].tobytes()
        request = messages.WriteRequest(x=b"" if x is None else x.tobytes(), **parts)
        try:
            return self.rng.choice(self.stubs).Write(request, timeout=timeout)
        except grpc.RpcError as error:
            raise error_of(error, "WriteInDoubt") from None

    def ask(self, request):
        """Gives one server a second, and then the others in turn what is left of five."""
        deadline, failures = time.monotonic() + 5, []
        for stub in self.rng.sample(self.stubs, len(self.stubs)):
            timeout = deadline - time.monotonic() if failures else 1
            try:
                headers = self.rng.choice([(), self.headers, self.headers])
                return stub.Sample(request, timeout=timeout, metadata=headers)
            except grpc.RpcError as error:
                failures.append(error_of(error, "Unavailable"))
                if type(failures[-1]).__name__ != "Unavailable":
                    raise failures[-1] from None
        raise max(failures, key=lambda it: len(it.partitions))

    def sample(self, ids, fanouts, features, min_epoch=0, **options):
        options.update(no_features=not features, min_epoch=max(min_epoch, self.epoch))
        reply = self.ask(messages.SampleRequest(seeds=[{"ids": ids}], fanouts=fanouts, **options))
        self.epoch = max(self.epoch, reply.epoch)
        self.headers = ("shoal-graph", reply.graph), ("shoal-mark", reply.mark)
        (nodes,), (edges,) = reply.nodes, reply.edges
        return SimpleNamespace(
            epoch=reply.epoch,
            lag=reply.lag,
            erased=reply.erased,
            stats={},
            n_id=np.array(nodes.n_id, np.int64),
            x=np.frombuffer(nodes.features[0].rows, "u1") if features else None,
            edge_index=np.array([edges.src, edges.dst], np.int64),
            e_id=np.array(edges.e_id, np.int64),
            edge_attr=np.frombuffer(edges.edge_attr, "u1"),
            num_sampled_nodes=nodes.num_sampled_nodes,
            num_sampled_edges=edges.num_sampled_edges,
        )
