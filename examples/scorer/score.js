// Writes a payment, and samples what a model needs to score it. The fields' numbers are those of graph.proto.
const { randomUUID } = require("node:crypto");
const { connect, decode, encode, varints } = require("./grpc.js");

// Ids have 64 bits, which is more than a JavaScript number holds.
const ids = (...all) => Buffer.from(BigInt64Array.from(all, BigInt).buffer);
const values = (Type, bytes) => [...new Type(Uint8Array.from(bytes).buffer)];

async function score(graph, payer, payee) {
  const [key, src, dst, create_missing] = [Buffer.from(randomUUID()), ids(payer), ids(payee), true];
  const { 1: min_epoch } = await graph.call("/shoal.v1.Graph/Write", { 1: key, 2: src, 3: dst, 21: create_missing });

  // A sint32 that is not negative travels as twice its value.
  const [seeds, fanouts] = [encode({ 2: ids(payer, payee) }), Buffer.from([2 * 15, 2 * 10])];
  const batch = await graph.call("/shoal.v1.Graph/Sample", { 1: seeds, 2: fanouts, 13: min_epoch });
  const [nodes, edges] = [decode(batch[1]), decode(batch[2])];
  return {
    epoch: batch[4],
    seed: batch[3].readBigUInt64LE(),
    n_id: values(BigInt64Array, nodes[2]),
    edge_index: [varints(edges[4]), varints(edges[5])],
    x: values(Float32Array, decode(nodes[3])[2]),
  };
}

const [addresses, payer, payee] = process.argv.slice(2);
const graph = connect(addresses.split(","), { "shoal-priority": "high", "grpc-timeout": "30S" });
score(graph, payer, payee)
  .then((batch) => console.log(JSON.stringify(batch, (_, it) => (typeof it === "bigint" ? `${it}` : it))))
  .finally(graph.close);
