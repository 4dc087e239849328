// Answers GET /ROUNDS/KEY with the SHA-256 of KEY followed by ROUNDS blocks of 64 KiB of zeroes.
// When its stdin ends, it prints how many requests it has taken.
const { createHash } = require("crypto");

const [host, port] = process.argv[2].split(":");
const block = Buffer.alloc(64 << 10);
let taken = 0;

const server = require("http").createServer((request, response) => {
  taken += 1;
  const [, rounds, key] = (request.url ?? "").split("/");
  const hash = createHash("sha256").update(key);
  for (let round = 0; round < Number(rounds); round += 1) hash.update(block);
  response.end(hash.digest("hex"));
});
server.listen({ host, port: Number(port), backlog: 4096 });
process.stdin.resume().on("end", () => process.stdout.write(`${taken}\n`, () => process.exit()));
