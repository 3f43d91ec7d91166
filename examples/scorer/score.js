// Writes a payment, and samples what a model needs to score it. The fields' numbers are those of graph.proto.
const { randomUUID } = require("node:crypto");
const { connect, decode, encode, varints } = require("./grpc.js");

// Ids have 64 bits, which is more than a JavaScript number holds.
const ids = (...all) => Buffer.from(BigInt64Array.from(all, BigInt).buffer);
const values = (Type, bytes) => [...new Type(Uint8Array.from(bytes).buffer)];

// A small float has a sign, `exponent` bits and `fraction` bits. Only 8-bit floats have no infinity.
const float = (exponent, fraction) => (bits) => {
  const [top, one, sign] = [2 ** exponent - 1, 2 ** fraction, bits >> (exponent + fraction) ? -1 : 1];
  const [power, steps] = [(bits >> fraction) & top, bits % one];
  if (power === top && (fraction > 3 || steps === one - 1)) return steps ? NaN : sign * Infinity;
  return sign * (steps / one + Math.sign(power)) * 2 ** (Math.max(power, 1) - (top >> 1));
};
const READERS = {
  float32: (bytes) => values(Float32Array, bytes),
  float16: (bytes) => values(Uint16Array, bytes).map(float(5, 10)),
  bfloat16: (bytes) => values(Uint16Array, bytes).map(float(8, 7)),
  float8_e4m3fn: (bytes) => values(Uint8Array, bytes).map(float(4, 3)),
  int32: (bytes) => values(Int32Array, bytes),
  int64: (bytes) => values(BigInt64Array, bytes),
};

// The values of a FeatureRows, which come in the type that it names.
const features = ({ 2: rows = [], 4: dtype = "float32" }) => READERS[dtype](rows);

async function score(graph, payer, payee) {
  const [key, src, dst, create_missing] = [Buffer.from(randomUUID()), ids(payer), ids(payee), true];
  const { 1: min_epoch, 9: mark } = await graph.call("/shoal.v1.Graph/Write", { 1: key, 2: src, 3: dst, 21: create_missing });

  // A sint32 that is not negative travels as twice its value.
  const [seeds, fanouts] = [encode({ 2: ids(payer, payee) }), Buffer.from([2 * 15, 2 * 10])];
  // With the write's epoch and mark, any server either shows the payment or refuses, even after a restore.
  const request = { 1: seeds, 2: fanouts, 13: min_epoch };
  const batch = await graph.call("/shoal.v1.Graph/Sample", request, { "shoal-mark": `${mark}` });
  const [nodes, edges] = [decode(batch[1]), decode(batch[2])];
  return {
    epoch: batch[4],
    seed: batch[3].readBigUInt64LE(),
    n_id: values(BigInt64Array, nodes[2]),
    edge_index: [varints(edges[4]), varints(edges[5])],
    x: features(decode(nodes[3] ?? [])),
  };
}

const [addresses, payer, payee] = process.argv.slice(2);
const graph = connect(addresses.split(","), { "shoal-priority": "high", "grpc-timeout": "30S" });
score(graph, payer, payee)
  .then((batch) => console.log(JSON.stringify(batch, (_, it) => (typeof it === "bigint" ? `${it}` : it))))
  .finally(graph.close);
