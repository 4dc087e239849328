"""A price look-up with memcached in front. It knows nothing of Tailbound or OpenTelemetry."""

import hashlib
import os
import time

from flask import Flask
from pymemcache.client.base import PooledClient

VERSION = os.environ["VERSION"]
# Stands in for a slow query that a bad release added.
DELAY_SECONDS = float(os.environ.get("DELAY_MS", "0")) / 1000

app = Flask(__name__)
cache = PooledClient(os.environ["CACHE"], connect_timeout=0.5, timeout=0.5, no_delay=True)


@app.get("/ready")
def ready() -> str:
    return "ready"


@app.get("/key/<int:item>")
def price(item: int) -> dict[str, str | int]:
    time.sleep(DELAY_SECONDS)
    cents = cache.get(f"price:{item}")
    if cents is None:
        cents = hashlib.pbkdf2_hmac("sha256", str(item).encode(), b"price", 2_000)[0] * 10
        cache.set(f"price:{item}", cents, expire=60)
    # Each sale is recorded durably, so disk writers on this host can hurt the service.
    with open("sales.log", "a") as sales:
        print(item, int(cents), file=sales, flush=True)
        os.fdatasync(sales.fileno())
    return {"item": item, "cents": int(cents), "version": VERSION}
