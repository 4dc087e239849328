// @ts-check
// A Node.js HTTP service on $PORT that exports its spans: web.js TABLE_ROWS LOOKUPS_PER_REQUEST.
const http = require("node:http");
const { randomBytes } = require("node:crypto");

const [rows, lookups] = process.argv.slice(2).map(Number);
const table = Array.from({ length: rows }, (_, id) => ({ id, name: `item ${id}`, price: id / 7 }));
/** @type {[bigint, bigint][]} */
let spans = [];
const epoch = BigInt(Date.now()) * 1000000n - process.hrtime.bigint();

const server = http.createServer((request, response) => {
  if (request.url !== "/ready") {
    const start = process.hrtime.bigint();
    let total = 0;
    for (let n = 0; n < lookups; n++) {
      const row = table[Math.floor(Math.random() * rows)];
      total += row.price + row.name.length;
    }
    response.setHeader("x-total", total);
    spans.push([epoch + start, epoch + process.hrtime.bigint()]);
  }
  response.end("ok");
});
server.keepAliveTimeout = 0;
server.listen(Number(process.env.PORT), "0.0.0.0", 1024);

// Spans are encoded even with nowhere to send them, so that every policy pays for that.
const endpoint = process.env.OTEL_EXPORTER_OTLP_ENDPOINT;
const pairs = (process.env.OTEL_EXPORTER_OTLP_HEADERS ?? "").split(",").filter(Boolean);
const headers = Object.fromEntries(pairs.map((pair) => pair.split(/=(.*)/, 2)));
headers["content-type"] = "application/json";
setInterval(() => {
  const ids = randomBytes(24 * spans.length).toString("hex");
  const batch = spans.map(([start, end], n) => ({
    traceId: ids.slice(48 * n, 48 * n + 32),
    spanId: ids.slice(48 * n + 32, 48 * n + 48),
    name: "GET /key",
    kind: 2,
    startTimeUnixNano: String(start),
    endTimeUnixNano: String(end),
  }));
  spans = [];
  const body = JSON.stringify({ resourceSpans: [{ scopeSpans: [{ spans: batch }] }] });
  if (endpoint && batch.length > 0) {
    const post = http.request(`${endpoint}/v1/traces`, { method: "POST", headers }, (r) => r.resume());
    post.on("error", console.error).end(body);
  }
}, 100);
