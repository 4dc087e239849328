"""YL-9. A healthy Flask service under gunicorn answers 401 to a 300 kB upload without reading it, and says `Connection: close`.
The keep-alive client then posts a small request. --control: the service reads the upload first. --router: a router, not a gateway."""

import collections
import http.client
import os
import subprocess
import sys
import time

from lib import CONTROL, CannotJudge, say
from proxies import main

APP = r"""
from flask import Flask, request
app = Flask("shop")
@app.post("/upload")
def upload():
    if request.args.get("read"): request.get_data()
    return "sign in first", 401
@app.route("/<path:_>", methods=["GET", "POST"])
def other(_): return request.get_data() or "ok"
"""
CLIENT = r"""package main
import ("bytes"; "fmt"; "io"; "net/http"; "os")
func post(path string, size int) (int, error) {
	r, _ := http.NewRequest("POST", os.Args[1]+path, bytes.NewReader(make([]byte, size))); r.Host = "shop.example"
	a, err := http.DefaultClient.Do(r); if err != nil { return 0, err }
	defer a.Body.Close(); _, err = io.ReadAll(a.Body); return a.StatusCode, err
}
func main() { for i := 0; i < 300; i++ {
	s, _ := post(os.Args[2], 300000); fmt.Println("upload", s)
	s, err := post("/login", 20); fmt.Println("login", s); if err != nil { fmt.Fprintln(os.Stderr, err) }
} }
"""


def case(c):
    c.up()
    c.file("shop.py", APP)
    subprocess.run(
        ["go", "build", "-o", c.root / "client", c.file("client.go", CLIENT)],
        check=True,
        env=os.environ | dict(GOCACHE=str(c.root / "go-cache"), CGO_ENABLED="0"),
    )
    c.sleeper(
        command=[sys.executable, "-m", "gunicorn", "--chdir", str(c.root), "-b", "0.0.0.0:${PORT}", "shop:app"],
        memory="256MiB",
        promise="p99 under 1 s at 2000 rps",
    )
    proxy = c.router("shop") if "--router" in sys.argv else c.gateway("g1")
    time.sleep(2)

    def run(address):
        done = subprocess.run([c.root / "client", f"http://{address}", "/upload?read=1" if CONTROL else "/upload"], capture_output=True, text=True)
        say(address, dict(counts := collections.Counter(done.stdout.splitlines())), done.stderr.splitlines()[:2])
        return counts

    if run(c.endpoints("shop")[0]["address"])["login 200"] < 300:
        raise CannotJudge("it fails straight to the replica too")
    counts = run("%s:%d" % proxy)

    def kept_alive():
        link = http.client.HTTPConnection(*proxy, timeout=5)
        try:
            for path, size in (("/upload?read=1" if CONTROL else "/upload", 300000), ("/login", 20)):
                link.request("POST", path, b"x" * size, {"Host": "shop.example"})
                link.getresponse().read()
        except (OSError, http.client.HTTPException):
            return path

    say("Python's client fails at:", dict(failed := collections.Counter(kept_alive() for _ in range(100))))
    lost = 300 - counts["login 200"]
    return (lost or failed["/login"]) and f"the next request failed {lost} of 300 times with Go's client, and {failed['/login']} of 100 with Python's"


main(case)
