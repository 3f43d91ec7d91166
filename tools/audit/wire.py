"""Writes through the gRPC call of docs/writing.md, without Shoal's client."""

import sys
from pathlib import Path
from types import SimpleNamespace

import grpc

import shoal

sys.path.append(str(Path(__file__).parents[2] / "crates/protocol/proto"))
messages, services = grpc.protos_and_services("graph.proto")
KINDS = {
    messages.Failure.KIND_UNAVAILABLE: "Unavailable",
    messages.Failure.KIND_UNKNOWN_NODE: "UnknownNode",
    messages.Failure.KIND_INVALID_ARGUMENT: "InvalidArgument",
}


class Gateways:
    """Stands in for a graph's `write`. Each call goes to one server, drawn at random."""

    def __init__(self, address, rng):
        options = [("grpc.max_reconnect_backoff_ms", 500), ("grpc.enable_http_proxy", 0)]
        channels = [grpc.insecure_channel(server, options) for server in address.split(",")]
        self.stubs, self.rng = [services.GraphStub(channel) for channel in channels], rng

    def write(self, timeout, x=None, **parts):
        if "edge_attr" in parts:
            parts["edge_attr"] = parts["edge_attr"].tobytes()
        request = messages.WriteRequest(x=b"" if x is None else x.tobytes(), **parts)
        try:
            ack = self.rng.choice(self.stubs).Write(request, timeout=timeout)
        except grpc.RpcError as error:
            details = dict(error.trailing_metadata() or ()).get("grpc-status-details-bin", b"")
            failure = messages.Failure.FromString(details)
            name = KINDS.get(failure.kind, "WriteInDoubt")
            fields = {"ids": list(failure.ids), "partitions": list(failure.partitions)}
            raise type(name, (shoal.Error,), fields)(error.details()) from None
        fields = {name: getattr(ack, name) for name in ("epoch", "position", "clock", "late")}
        superseded = ack.superseded if ack.HasField("superseded") else None
        return SimpleNamespace(**fields, superseded=superseded)
