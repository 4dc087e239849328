// Reads each request at once. /work then waits for the only worker, before its span starts, and takes 20 ms.
const fs = require("fs");
const { PORT, TLS, SPANS, OTEL_EXPORTER_OTLP_ENDPOINT, OTEL_EXPORTER_OTLP_HEADERS = "" } = process.env;

let worker = Promise.resolve();
/** @type {object[]} */
let spans = [];
const nanos = () => `${Date.now()}000000`;

/** @typedef {import("http").IncomingMessage} Request @typedef {import("http").ServerResponse} Response */

/** @param {Request} request @param {Response} response @param {string} start */
function answer(request, response, start) {
  const status = { "/fail": 500, "/shed": 429 }[request.url ?? ""] ?? 200;
  response.writeHead(status).end("ok");
  const attributes = [{ key: "http.response.status_code", value: { intValue: status } }];
  if (SPANS) spans.push({ kind: 2, startTimeUnixNano: start, endTimeUnixNano: nanos(), attributes });
}

/** @param {Request} request @param {Response} response */
function handle(request, response) {
  if (request.url !== "/work") return answer(request, response, nanos());
  worker = worker.then(async () => {
    if (request.socket.destroyed) return;
    const start = nanos();
    await new Promise((done) => setTimeout(done, 20));
    answer(request, response, start);
  });
}

setInterval(() => {
  if (!spans.length) return;
  const headers = Object.fromEntries([["content-type", "application/json"], OTEL_EXPORTER_OTLP_HEADERS.split("=")]);
  const post = require("http").request(`${OTEL_EXPORTER_OTLP_ENDPOINT}/v1/traces`, { method: "POST", headers });
  post.on("response", (reply) => reply.resume()).on("error", console.error);
  post.end(JSON.stringify({ resourceSpans: [{ scopeSpans: [{ spans }] }] }));
  spans = [];
}, 100);

const keys = TLS && { key: fs.readFileSync(`${TLS}/key.pem`), cert: fs.readFileSync(`${TLS}/cert.pem`) };
const server = keys ? require("https").createServer(keys, handle) : require("http").createServer(handle);
server.keepAliveTimeout = 600_000;
server.listen(Number(PORT), "127.0.0.1");
