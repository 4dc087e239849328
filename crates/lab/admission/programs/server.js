// One event loop. Each request builds, sorts and encodes a list.
// @ts-check
const http = require("node:http");

/** @param {number} seed @returns {string} */
function page(seed) {
  const rows = Array.from({ length: 2000 }, (_, at) => ({ id: at, score: (seed + at * 7919) % 1009 }));
  rows.sort((a, b) => a.score - b.score);
  return String(JSON.parse(JSON.stringify(rows)).length);
}

http
  .createServer((request, response) => {
    response.end(request.url === "/ready" ? "ok" : page(Number(request.url?.slice(5)) || 0));
  })
  .listen(Number(process.env.PORT), "127.0.0.1");
