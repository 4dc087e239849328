"""For gunicorn. /work takes 20 ms, /fail answers 500 and /shed 429."""

import time
from wsgiref.types import StartResponse, WSGIEnvironment

STATUSES = {"/fail": "500 Internal Server Error", "/shed": "429 Too Many Requests"}


def app(environ: WSGIEnvironment, start_response: StartResponse) -> list[bytes]:
    path = environ["PATH_INFO"]
    if path == "/work":
        time.sleep(0.02)
    start_response(STATUSES.get(path, "200 OK"), [("Content-Length", "2")])
    return [b"ok"]
