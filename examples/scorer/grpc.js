// As much of gRPC as score.js needs, so that it runs without packages. A service would use @grpc/grpc-js.
const http2 = require("node:http2");

function varint(value) {
  const bytes = [];
  for (value = BigInt(value); value > 127n; value >>= 7n) bytes.push(Number(value & 127n) | 128);
  return Buffer.from([...bytes, Number(value)]);
}

// A message is an object whose keys are its fields' numbers. A value is an integer, or else bytes.
function encode(message) {
  const field = ([tag, value]) =>
    Buffer.isBuffer(value) ? [varint(8 * tag + 2), varint(value.length), value] : [varint(8 * tag), varint(value)];
  return Buffer.concat(Object.entries(message).flatMap(field));
}

function reader(bytes) {
  let at = 0;
  const take = (count) => bytes.subarray(at, (at += Number(count)));
  const integer = (byte = bytes[at++]) => (byte < 128 ? BigInt(byte) : BigInt(byte & 127) | (integer() << 7n));
  return { take, integer, hasMore: () => at < bytes.length };
}

// Of a repeated message, it keeps the last. A graph without types has only one.
function decode(bytes) {
  const [message, { take, integer, hasMore }] = [{}, reader(bytes)];
  const kinds = { 0: integer, 1: () => take(8), 2: () => take(integer()), 5: () => take(4) };
  while (hasMore()) {
    const key = Number(integer());
    message[key >> 3] = kinds[key & 7]();
  }
  return message;
}

function varints(bytes = []) {
  const [all, { integer, hasMore }] = [[], reader(bytes)];
  while (hasMore()) all.push(Number(integer()));
  return all;
}

// An error without `isAnswer` has reached no server.
function callAt(session, headers, method, message) {
  return new Promise((resolve, reject) => {
    const [body, prefix, reply, status] = [encode(message), Buffer.alloc(5), [], {}];
    prefix.writeUInt32BE(body.length, 1);
    session
      .request({ ":method": "POST", ":path": method, "content-type": "application/grpc", te: "trailers", ...headers })
      .on("response", (fields) => Object.assign(status, fields))
      .on("trailers", (fields) => Object.assign(status, fields))
      .on("data", (bytes) => reply.push(bytes))
      .on("error", reject)
      .on("close", () => {
        const isAnswer = "grpc-status-details-bin" in status;
        if (status["grpc-status"] === "0") resolve(decode(Buffer.concat(reply).subarray(5)));
        else reject(Object.assign(new Error(decodeURIComponent(status["grpc-message"])), { isAnswer }));
      })
      .end(Buffer.concat([prefix, body]));
  });
}

// Keeps to one of the servers, and moves on to the next when a call does not reach it.
function connect(addresses, headers) {
  let [at, session] = [0, null];
  const call = async (method, message, more = {}, triesLeft = addresses.length) => {
    // The error of a session also fails its calls.
    const own = (session ??= http2.connect(`http://${addresses[at]}`).on("error", () => {}));
    try {
      return await callAt(own, { ...headers, ...more }, method, message);
    } catch (error) {
      if (error.isAnswer) throw error;
      if (session === own) [at, session] = [(at + 1) % addresses.length, null];
      own.close();
      if (triesLeft === 1) throw error;
      return call(method, message, more, triesLeft - 1);
    }
  };
  return { call, close: () => session?.close() };
}

module.exports = { connect, decode, encode, varints };
