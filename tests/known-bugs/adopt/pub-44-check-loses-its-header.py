"""PUB-44. Right: a service that passes its Compose health check turns ready, or `import` lists what the check lost.
The check sends a header, without which the service answers 401. The imported job runs on a real host. Control: no header is needed. Needs root and node.
"""

from imported import Import, on_host
from lib import CONTROL, api, cluster, main, must, node, sh, until, write

PROGRAM = """require("http").createServer((request, answer) => {
  answer.statusCode = %s ? 200 : 401; answer.end("who are you?") }).listen(8200);"""


def case():
    header = "" if CONTROL else '"-H", "X-Probe: yes", '
    got = Import(
        {
            "compose.yaml": f"""
        services:
          api:
            image: example/api
            healthcheck:
              test: ["CMD", "curl", "-f", {header}"http://localhost:8200/health"]
        """
        }
    )
    if got.told("healthcheck"):
        return False, "import told of it"
    program = write("api.js", PROGRAM % ("true" if CONTROL else 'request.headers["x-probe"]'))
    cluster()
    must("apply", "-", job=on_host(got.job("api"), [node(), program]))
    until(lambda: sh("curl", "-fs", "-H", "X-Probe: yes", "http://127.0.0.1:8200/health", check=False), 30, "Compose's check to pass")
    ready = until(lambda: (api("/v1/jobs/api/endpoints") or {}).get("endpoints"), 12)
    return not ready, "Compose's check passes. With ready = %s, it is %s" % (got.job("api").get("ready"), "ready" if ready else "not ready after 12 s")


main(case)
