"""Another program on the host listens on some of the agent's ports, on IPv6 alone, as nginx does for `listen [::]:PORT`. Half of the range is free.
Twelve replicas of a Node.js service listen on `PORT`, on both families, as Node.js does by default. Control: the other program listens on IPv4."""

import shutil
import socket

from lib import CONTROL, ENV, CannotJudge, S, cluster, job, main, must, say, until

TAKEN = range(21000, 21040, 2)


def case():
    if not shutil.which("node", path=ENV["PATH"]):
        raise CannotJudge("needs node")
    [socket.create_server(("", port), family=socket.AF_INET if CONTROL else socket.AF_INET6) for port in TAKEN]
    S.agent_flags = ["--ports", "21000-21039"]
    cluster()
    program = "console.log('given', process.env.PORT); require('http').createServer((q, s) => s.end('ok')).listen(process.env.PORT)"
    must("apply", "-", job=dict(name="web", replicas=12, cpu=0.05, memory="128MiB", command=["node", "-e", program], ready=dict(http="/")))
    until(lambda: sum(bool(task.get("ready")) for task in job("web")["tasks"]) == 12, 30)
    given = {int(line.split()[-1]) for line in must("logs", "web").splitlines() if "| given" in line}
    say(must("status", "web"))
    if len(given) < 12:
        raise CannotJudge("not all replicas started")
    wrong = sorted(given & set(TAKEN))
    return wrong, "%d of 12 replicas were given a port that is in use: %s" % (len(wrong), wrong)


main(case)
