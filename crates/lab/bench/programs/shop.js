// Each request counts a view in Redis. One in four then buys in PostgreSQL, and the rest read there.
const express = require("express");
const { Redis } = require("ioredis");
const { Pool } = require("pg");

const database = new Pool({
  connectionString: `postgres://postgres@${process.env.DB}/postgres`,
  max: 16,
  idleTimeoutMillis: 0,
});
const cache = new Redis(`redis://${process.env.CACHE}`);
database.on("error", (error) => console.error(error.message));
cache.on("error", (error) => console.error(error.message));

const app = express();
app.get("/ready", (_request, response) => response.send("ok"));
app.get("/key/:key", async (request, response) => {
  const id = Number(request.params.key) % 100000;
  const query =
    Math.random() < 0.25
      ? "update items set sold = sold + 1 where id = $1 returning sold"
      : "select * from items where id between $1 and $1 + 5";
  try {
    const [views, { rows }] = await Promise.all([cache.incr(`views:${id}`), database.query(query, [id])]);
    response.json({ views, rows });
  } catch (error) {
    response.status(500).send(String(error));
  }
});
const server = app.listen(Number(process.env.PORT), String(process.env.TAILBOUND_HOST_ADDRESS));
server.keepAliveTimeout = 600000;
process.on("SIGTERM", () => server.close(() => process.exit(0)));
