"""Two Flask applications: one computes, and one commits to the disk."""

import hashlib
import sqlite3
import threading

from flask import Flask


def application() -> Flask:
    app = Flask(__name__)
    app.add_url_rule("/ready", "ready", lambda: "ok")
    return app


def login() -> Flask:
    app = application()

    @app.get("/key/<int:key>")
    def check(key: int) -> dict[str, str]:
        return {"hash": hashlib.pbkdf2_hmac("sha256", str(key).encode(), b"salt", 1200).hex()}

    return app


def ledger() -> Flask:
    app = application()
    lock = threading.Lock()
    book = sqlite3.connect("ledger.db", check_same_thread=False, isolation_level=None)
    book.executescript(
        "pragma journal_mode = wal; pragma synchronous = full;"
        "create table if not exists accounts(id integer primary key, balance)"
    )

    @app.get("/key/<int:key>")
    def credit(key: int) -> dict[str, int]:
        with lock:
            book.execute(
                "insert into accounts values (?, 1) on conflict do update set balance = balance + 1",
                (key,),
            )
        return {"account": key}

    return app
