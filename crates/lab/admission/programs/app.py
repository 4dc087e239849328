"""A WSGI application for gunicorn. Each request hashes, and sleeps for WAIT_MS if that is set."""

import hashlib
import os
import time
from collections.abc import Callable

WAIT = float(os.environ.get("WAIT_MS", "0")) / 1000
ROUNDS = int(os.environ.get("ROUNDS", "12000"))


def app(environ: dict[str, str], start: Callable[[str, list[tuple[str, str]]], object]) -> list[bytes]:
    body = b"ok"
    if environ["PATH_INFO"] != "/ready":
        body = hashlib.pbkdf2_hmac("sha256", environ["PATH_INFO"].encode(), b"salt", ROUNDS)
        time.sleep(WAIT)
    start("200 OK", [("Content-Length", str(len(body)))])
    return [body]
